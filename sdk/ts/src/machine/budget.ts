import type { Hash } from "../verify/bytes.js";
import { MIN_RETRY_MS } from "./waits.js";

/** Each answer earns 1, so one request in this many can have an extra try, or fail. */
export const EXTRA_TRY_COST = 32;
const MAX_CREDIT = 16 * EXTRA_TRY_COST;

/** A state's first byte always lies in one shard. Its first five bits nearly always do, and come more often. */
const partsOf = (id: Hash) => [id.slice(0, 2), Number.parseInt(id.slice(0, 2), 16) >> 3];

/**
 * Bounds all that a client sends beyond each request's first try, so that it cannot feed an overload.
 * Only what is served fills it. It starts empty, or a crowd of new clients could double the load.
 */
export class Budget {
  #credit = 0;
  /** A retry has been served since the latest failure. */
  #recovered = false;
  /** When a retry may next go with no credit. It finds out that the trouble is over. */
  #probeAt = 0;
  /** The parts in which a spend has been served since their own latest failure. */
  readonly #serving = new Set<string | number>();

  earn(amount: number): void {
    this.#credit = Math.min(this.#credit + amount, MAX_CREDIT);
  }

  /** Pays for a try that is to be retried, as far as it can. */
  noteFailure(id: Hash): void {
    [this.#credit, this.#recovered] = [Math.max(this.#credit - EXTRA_TRY_COST, 0), false];
    for (const part of partsOf(id)) this.#serving.delete(part);
  }

  noteSpendServed(id: Hash): void {
    for (const part of partsOf(id)) this.#serving.add(part);
  }

  /** Whether the outage of a state's part is over. Another shard's may go on, and use up all credit. */
  isServing(id: Hash): boolean {
    return partsOf(id).some((part) => this.#serving.has(part));
  }

  noteRetryServed(): void {
    this.#recovered = true;
  }

  /** Pays for an extra try, if it can. */
  take(): boolean {
    if (this.#credit < EXTRA_TRY_COST) return false;
    this.#credit -= EXTRA_TRY_COST;
    return true;
  }

  /** It is the failure that is paid for, not the retry, so once one retry is served all that wait may follow. */
  allowsRetry(now: number): boolean {
    if (this.#recovered || this.#credit >= EXTRA_TRY_COST) return true;
    if (now < this.#probeAt) return false;
    this.#probeAt = now + MIN_RETRY_MS;
    return true;
  }
}

const LATE_FOR_MS = 60_000;
/** Keeps one outage from excusing a gateway that withholds answers afterwards. */
export const MAX_LATE_ROUNDS = 3;

/**
 * How late answers have lately been, though another gateway was asked too. Such a delay is the network's,
 * and asking again would only cost a handshake. A gateway that is later than that is still left.
 */
export class Lateness {
  #byMs = 0;
  #until = 0;

  note(now: number, byMs: number): void {
    if (now >= this.#until || byMs > this.#byMs) [this.#byMs, this.#until] = [byMs, now + LATE_FOR_MS];
  }

  at(now: number): number {
    return now < this.#until ? this.#byMs : 0;
  }
}
