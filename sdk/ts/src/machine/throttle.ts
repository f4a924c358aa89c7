const PRICE_EVERY_MS = 150;
const MAX_DOUBLINGS = 7;
/**
 * Longer than a round, as a gateway in a surge may refuse only once in each. In that time without a refusal the window
 * doubles. It grows by one in each second too. An empty one, which could not double, rises to one.
 */
const BUSY_FOR_MS = 2000;

/**
 * Holds back requests from a gateway that has said it is busy. Refusing a single call costs a gateway over half of what
 * serving it does, so it gets through a flood only if most are refused before they are sent.
 *
 * A refusal shows that the gateway has no room for more than the tries that are still open there. So that many become a
 * window, and each answer makes room for one more request.
 *
 * Refusals must pay for each request that is held back, so that a gateway which is busy for a moment loses at most
 * half as many again. One that keeps refusing would refuse those too, so the price doubles each PRICE_EVERY_MS. It
 * doubles too for a call that is refused that late, which shows a queue of unread calls.
 */
export class Throttle {
  /** The tries that are open at the gateway. */
  open = 0;
  /** The wait that the gateway last asked for. */
  retryAfterMs = 0;
  #window = 0;
  /** Refusals have come from the one to the other, with no gap of BUSY_FOR_MS. */
  #busyFrom = 0;
  #busyAt = -Infinity;
  /** How many more requests may be held back, in halves. */
  #paid = 0;

  /** Takes the refusal of a try, once that has closed. `callTookMs` is 0 unless it was sent by HTTPS. */
  noteBusy(now: number, callTookMs: number, retryAfterMs: number): void {
    if (now - this.#busyAt >= BUSY_FOR_MS) [this.#busyFrom, this.#paid] = [now, 0];
    const doublings = Math.floor((now - this.#busyFrom) / PRICE_EVERY_MS) + Number(callTookMs >= PRICE_EVERY_MS);
    this.#paid += 2 ** Math.min(doublings, MAX_DOUBLINGS);
    [this.#window, this.#busyAt, this.retryAfterMs] = [this.open, now, retryAfterMs];
  }

  holds(now: number): boolean {
    const held = this.isFull(now);
    if (held) this.#paid -= 2;
    return held;
  }

  /** Whether a request would be held back. It charges nothing. */
  isFull(now: number): boolean {
    const calmMs = now - this.#busyAt;
    const spells = calmMs / BUSY_FOR_MS;
    const window = Math.max(this.#window, Math.min(spells, 1)) * 2 ** (spells ** 2) + calmMs / 1000;
    return this.#paid > 0 && this.open + 1 > window;
  }
}
