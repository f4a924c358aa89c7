import type { CarrierName } from "./events.js";

const HALVINGS_PER_CUT = 0.5;
const MAX_HALVINGS = 6;
/** Refusals this close cut the share once: they were sent before it was cut. */
const SAME_NEWS_MS = 150;
/** How long after the last cut everything is sent again. A gateway in a surge may refuse only once a round. */
const THROTTLE_MS = 2000;

/**
 * Holds back a share of the requests for a gateway that has said it is busy. Refusing a single call costs a gateway
 * over half of what serving it does, so it gets through a flood only if most are refused before they are sent.
 *
 * Refusals must pay for each request that is held back, so that a gateway which is busy for a moment loses at most as
 * many again. One that keeps refusing would refuse those too, so the price doubles each SAME_NEWS_MS.
 */
export class Throttle {
  /** The wait that the gateway last asked for. */
  retryAfterMs = 0;
  /** The share that was sent at the latest cut had been halved this many times. */
  #halvings = 0;
  #cutAt = 0;
  /** Refusals have come since then, with no gap of THROTTLE_MS. */
  #busyFrom = 0;
  /** How many more requests may be held back. */
  #paid = 0;
  #restUntil = 0;

  /** `tookMs` is how long after the request was sent its refusal came. */
  noteBusy(now: number, carrier: CarrierName, tookMs: number, retryAfterMs: number): void {
    // A late refusal shows a queue of unread calls, which would grow while the share was being cut. So all stop.
    if (carrier === "https") this.#restUntil = Math.max(this.#restUntil, now + Math.min(tookMs, 2 * SAME_NEWS_MS));
    const halvings = this.#halvingsAt(now);
    if (halvings === 0) [this.#busyFrom, this.#paid] = [now, 0];
    this.#paid += 2 ** Math.min(Math.floor((now - this.#busyFrom) / SAME_NEWS_MS), MAX_HALVINGS);
    if (halvings > 0 && now - this.#cutAt < SAME_NEWS_MS) return;
    this.#halvings = Math.min(halvings + HALVINGS_PER_CUT, MAX_HALVINGS);
    this.#cutAt = now;
    this.retryAfterMs = retryAfterMs;
  }

  holds(now: number, random: () => number): boolean {
    const held = this.#paid > 0 && (now < this.#restUntil || random() >= 2 ** -this.#halvingsAt(now));
    if (held) this.#paid--;
    return held;
  }

  /** Falls slowly at first, as the gateway was busy a moment ago. */
  #halvingsAt(now: number): number {
    const passed = Math.min((now - this.#cutAt) / THROTTLE_MS, 1);
    return this.#halvings * (1 - passed ** 2);
  }
}
