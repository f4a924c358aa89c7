/** For CAUTION_MS after a false alarm, a probe is not overdue before CAUTIOUS_GRACE_MS. */
const CAUTION_MS = 10_000;
const CAUTIOUS_GRACE_MS = 2000;

/**
 * Remembers that a gateway which was found silent spoke again. Its link is then likely to be full, and second tries
 * would only add to the load.
 */
export class Caution {
  #until = 0;

  falseAlarm(): void {
    this.#until = performance.now() + CAUTION_MS;
  }

  /** Returns a probe's grace, given the usual one. */
  extend(graceMs: number): number {
    return performance.now() < this.#until ? Math.max(graceMs, CAUTIOUS_GRACE_MS) : graceMs;
  }
}
