/** Outlasts the pause between the tries of a call that is waiting for the token's rate. */
const PRESSED_FOR_MS = 5000;
/** About an invoice's life. After it a bundle of `sync`'s competes, so that the call ends at a busy till. */
const MAX_YIELD_MS = 60_000;

/** Has `sync`'s lookups give way to the wallet's other calls, which share its token's rate and may have a last round. */
export class Priority {
  #pressed = -Infinity;

  /** Notes that the rate has held one of those calls up. */
  press(): void {
    this.#pressed = performance.now();
  }

  /** Whether a bundle, which was first wanted at some time, has to wait for them. */
  holdsBack(wanted: number): boolean {
    return performance.now() < Math.min(this.#pressed + PRESSED_FOR_MS, wanted + MAX_YIELD_MS);
  }
}
