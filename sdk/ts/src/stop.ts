// React Native's AbortSignal has no `any`, `reason` or `throwIfAborted`, so the SDK uses only `aborted` and the event.

/** One listener serves all the followers of a signal. Node warns of a leak at the eleventh. */
const followers = new WeakMap<AbortSignal, Set<Stop>>();

function abortFollowers(this: AbortSignal): void {
  for (const stop of followers.get(this) ?? []) stop.abort(reasonOf(this));
}

/** An AbortController that also aborts when its parent does. Its signal has a `reason` on every platform. */
export class Stop {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  readonly #parent: AbortSignal | undefined;

  constructor(parent?: AbortSignal) {
    this.#parent = parent;
    if (parent?.aborted) this.abort(reasonOf(parent));
    else if (parent) {
      followers.set(parent, (followers.get(parent) ?? new Set<Stop>()).add(this));
      parent.addEventListener("abort", abortFollowers); // which a second call does not add again
    }
  }

  abort(reason: unknown): void {
    this.release();
    if (this.signal.aborted) return;
    if (!("reason" in this.signal)) Object.assign(this.signal, { reason });
    this.#controller.abort(reason);
  }

  /** Stops following the parent, which may live much longer. */
  release(): void {
    const others = this.#parent && followers.get(this.#parent);
    if (others?.delete(this) && others.size === 0) this.#parent?.removeEventListener("abort", abortFollowers);
  }
}

function reasonOf(signal: AbortSignal): unknown {
  return signal.reason ?? new Error("the request was cancelled");
}

export function throwIfAborted(signal: AbortSignal | undefined): void {
  if (signal?.aborted) throw reasonOf(signal);
}
