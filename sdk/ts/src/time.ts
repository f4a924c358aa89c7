import { Stop } from "./stop.js";

/** The longest delay that setTimeout takes. */
export const MAX_TIMER_MS = 2 ** 31 - 1;

/** A timer this late shows that the program itself was held up. */
export const STALL_MS = 50;

export const NO_ANSWER = "no answer in time";

/** A signal that aborts when its time is up, when its parent aborts, or when it is ended. */
export class Watchdog {
  readonly signal: AbortSignal;
  readonly #stop: Stop;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(ms: number, parent?: AbortSignal) {
    this.#stop = new Stop(parent);
    this.signal = this.#stop.signal;
    this.reset(ms);
  }

  reset(ms: number): void {
    clearTimeout(this.#timer);
    const expire = () => this.#stop.abort(new Error(NO_ANSWER));
    this.#timer = setTimeout(expire, Math.min(Math.max(ms, 0), MAX_TIMER_MS));
  }

  end(): void {
    clearTimeout(this.#timer);
    this.#stop.abort("ended"); // a string, as an Error would cost a stack trace for each request
  }
}

/** What is left of a request's one timeout. */
export class Countdown {
  endsAt: number;

  constructor(ms: number) {
    this.endsAt = performance.now() + ms;
  }

  get leftMs(): number {
    return Math.max(this.endsAt - performance.now(), 0);
  }
}

/** Whether a signal has aborted as AbortSignal.timeout does. That counts against a gateway, and a cancellation does not. */
export function timedOut(signal: AbortSignal | undefined): boolean {
  return signal?.reason?.name === "TimeoutError";
}

/** Runs `work` with a signal that aborts after `ms`. */
export async function within<T>(
  ms: number,
  parent: AbortSignal | undefined,
  work: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const watchdog = new Watchdog(ms, parent);
  try {
    return await work(watchdog.signal);
  } finally {
    watchdog.end();
  }
}

/** Settles as `work` does, or rejects as soon as `signal` aborts. */
export function unlessAborted<T>(work: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const forget = () => signal.removeEventListener("abort", abort);
    const abort = () => {
      forget();
      reject(signal.reason);
    };
    signal.addEventListener("abort", abort);
    if (signal.aborted) abort();
    work.then(resolve, reject).finally(forget);
  });
}

/** As `unlessAborted`, for a caller's signal, which may be missing or have many followers. */
export function until<T>(signal: AbortSignal | undefined, work: Promise<T>): Promise<T> {
  if (!signal) return work;
  const stop = new Stop(signal);
  return unlessAborted(work, stop.signal).finally(() => stop.release());
}

/** Waits, but no longer than until `signal` aborts. */
export function pause(ms: number, signal?: AbortSignal): Promise<void> {
  return within(ms, signal, (timer) => unlessAborted(new Promise<void>(() => {}), timer)).catch(() => {});
}

/** Sets a timer that does not keep Node running, and returns what cancels it. */
export function later(ms: number, run: () => unknown): () => void {
  const timer = setTimeout(run, ms);
  (timer as { unref?(): void }).unref?.();
  return () => clearTimeout(timer);
}
