import type { CarrierName } from "./events.js";

const HALVINGS_PER_REFUSAL = 0.5;
const MAX_HALVINGS = 6;
/** Refusals this close count once: they were sent before the share was cut. A stream's take longer to arrive. */
const SAME_NEWS_MS = { datagram: 100, https: 100, stream: 200 };
const MAX_REST_MS = 300;
/** How long after the last refusal everything is sent again. */
const THROTTLE_MS = 2500;

/**
 * Holds back a share of the requests for a gateway that has said it is busy. Refusing a single call costs a gateway
 * over half of what serving it does, so it gets through a flood only if most are refused before they are sent.
 */
export class Throttle {
  /** The wait that the gateway last asked for. */
  retryAfterMs = 0;
  /** The share that was sent at the latest refusal had been halved this many times. */
  #halvings = 0;
  #refusedAt = 0;
  #restUntil = 0;

  /** `tookMs` is how long after the request was sent its refusal came. */
  noteBusy(now: number, carrier: CarrierName, tookMs: number, retryAfterMs: number): void {
    // A late refusal shows a queue of unread calls, which would grow while the share was being cut. So all stop.
    if (carrier === "https") this.#restUntil = Math.max(this.#restUntil, now + Math.min(tookMs, MAX_REST_MS));
    if (this.#halvings > 0 && now - this.#refusedAt < SAME_NEWS_MS[carrier]) return;
    this.#halvings = Math.min(this.#halvingsAt(now) + HALVINGS_PER_REFUSAL, MAX_HALVINGS);
    this.#refusedAt = now;
    this.retryAfterMs = retryAfterMs;
  }

  holds(now: number, random: () => number): boolean {
    return now < this.#restUntil || random() >= 2 ** -this.#halvingsAt(now);
  }

  /** Falls slowly at first, as the gateway was busy a moment ago. */
  #halvingsAt(now: number): number {
    const passed = Math.min((now - this.#refusedAt) / THROTTLE_MS, 1);
    return this.#halvings * (1 - passed ** 2);
  }
}
