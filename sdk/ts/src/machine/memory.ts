import type { SentSpends } from "./sent.js";
import { Throttle } from "./throttle.js";

/** Each request that ends earns 1, so one in this many can have an extra try. */
export const EXTRA_TRY_COST = 32;
const MAX_CREDIT = 16 * EXTRA_TRY_COST;

/** Which of a client's gateways its requests start at. */
export class Place {
  readonly count: number;
  current = 0;

  constructor(count: number) {
    this.count = count;
  }

  /** Reports whether the client was still at `from`. So many requests that meet one failure move it once. */
  move(from: number, to: number): boolean {
    if (this.current !== from) return false;
    this.current = to % this.count;
    return true;
  }
}

export interface Policy {
  readonly roundMs: number;
  /** Also retries the refusals "overloaded" and "rate limited". */
  readonly retryOverloaded: boolean;
  /** Returns a number from 0 up to 1. */
  readonly random: () => number;
}

/** What the requests of one client, or of one stream, learn from each other. */
export class Memory {
  readonly policy: Policy;
  readonly place: Place;
  readonly sent: SentSpends;
  /** Until when datagrams are taken to be blocked. */
  blockedUntil = 0;
  /** When the latest final answer verified. */
  answeredAt = 0;
  readonly #throttles: Throttle[] = [];
  /** Pays for the extra tries that overdue answers cause. It starts empty, or new clients could double the load. */
  #credit = 0;

  constructor(policy: Policy, place: Place, sent: SentSpends) {
    this.policy = policy;
    this.place = place;
    this.sent = sent;
  }

  throttle(gateway: number): Throttle {
    this.#throttles[gateway] ??= new Throttle();
    return this.#throttles[gateway];
  }

  earn(amount: number): void {
    if (this.#credit < MAX_CREDIT) this.#credit += amount;
  }

  payForExtraTry(): boolean {
    if (this.#credit < EXTRA_TRY_COST) return false;
    this.#credit -= EXTRA_TRY_COST;
    return true;
  }
}
