import type { Refusal } from "../machine/events.js";

/** The answers a second that a link is taken to carry until it shows otherwise. */
const FIRST_PACE = 128;
const MIN_WINDOW = 32;
/** About as many requests as one thread can check in a round. */
export const MAX_WINDOW = 2048;

/** The result of a spend or a lookup. */
export interface Ended {
  readonly outcome: string;
  readonly refusal?: Refusal;
}

/**
 * Keeps a list to the pace of its link. A request's timeout runs while its answer queues, so the
 * window doubles while answers are about as quick as the quickest, and halves while they are not.
 */
export class ListWindow {
  readonly #slackMs: number;
  readonly #waiting: (() => void)[] = [];
  readonly #failures: unknown[] = [];
  #size: number;
  #underWay = 0;
  #quickestMs = Infinity;
  /** When the latest answer with a proof came. */
  #provedAt = -Infinity;

  /** An answer may be `slackMs` slower than the quickest. */
  constructor(slackMs: number) {
    this.#slackMs = slackMs;
    this.#size = Math.min((FIRST_PACE * slackMs) / 1000, MAX_WINDOW);
  }

  /** Makes a request once there is room. After a failure it makes no more. */
  async run<T extends Ended>(request: () => Promise<T>): Promise<T> {
    await new Promise<void>((begin) => {
      this.#waiting.push(begin);
      this.#admit();
    });
    const began = performance.now();
    try {
      if (this.#failures.length > 0) throw this.#failures[0];
      const result = await request();
      this.#note(began, result);
      return result;
    } catch (error) {
      this.#failures.push(error);
      throw error;
    } finally {
      this.#underWay--;
      this.#admit();
    }
  }

  #admit(): void {
    for (; this.#waiting.length > 0 && this.#underWay < this.#size; this.#underWay++) this.#waiting.shift()?.();
  }

  /** A request that fails in an outage has waited out its timeout, and not for the link. */
  #note(began: number, result: Ended): void {
    const tookMs = performance.now() - began;
    const failed = result.outcome === "unknown" || result.outcome === "refused";
    if (!failed) this.#provedAt = performance.now();
    if (this.#provedAt < began && tookMs > this.#slackMs) {
      this.#size = MAX_WINDOW; // nothing was served, so the rest need not fail in turns
      return;
    }
    // A spend that was not accepted waited for no round, so it says nothing of how quick the others can be.
    const typical = !failed && (!("acceptance" in result) || result.acceptance !== undefined);
    // So small a window makes no queue.
    if (typical && (tookMs < this.#quickestMs || this.#size === MIN_WINDOW)) this.#quickestMs = tookMs;
    const { refusal = "overloaded" } = result;
    const excused = refusal !== "overloaded" && refusal !== "rate limited";
    const prompt = excused || tookMs <= this.#quickestMs + this.#slackMs;
    this.#size = prompt ? Math.min(this.#size + 1, MAX_WINDOW) : Math.max(this.#size - 0.5, MIN_WINDOW);
  }
}
