import { Budget, Lateness } from "./budget.js";
import { Pace } from "./pace.js";
import type { SentSpends } from "./sent.js";
import { Throttle } from "./throttle.js";
import type { Policy } from "./waits.js";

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

/** What the requests of one client, or of one stream, learn from each other. */
export class Memory {
  readonly policy: Policy;
  readonly place: Place;
  readonly sent: SentSpends;
  /** Until when datagrams are taken to be blocked. */
  blockedUntil = 0;
  /** When the latest final answer verified. */
  answeredAt = 0;
  readonly budget = new Budget();
  readonly pace = new Pace();
  /** Of answers that wait for a round, and of those that do not. */
  readonly lateRounds = new Lateness();
  readonly lateLookups = new Lateness();
  readonly #throttles: { spends: Throttle; lookups: Throttle }[] = [];

  constructor(policy: Policy, place: Place, sent: SentSpends) {
    this.policy = policy;
    this.place = place;
    this.sent = sent;
  }

  /** A gateway refuses lookups long before spends, so each kind has its own. */
  throttle(gateway: number, lookup: boolean): Throttle {
    this.#throttles[gateway] ??= { spends: new Throttle(), lookups: new Throttle() };
    return this.#throttles[gateway][lookup ? "lookups" : "spends"];
  }
}
