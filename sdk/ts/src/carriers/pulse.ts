import { STALL_MS } from "../time.js";
import type { Errand } from "./carrier.js";

/** A probe is overdue after this and two round trips, or after FIRST_GRACE_MS while the round trip is not known. */
const MIN_GRACE_MS = 200;
const FIRST_GRACE_MS = 1000;
/** A gateway that was found silent and spoke again is likely to have a full link. For a while, it gets a longer grace. */
const CAUTION_MS = 10_000;
const CAUTIOUS_GRACE_MS = 2000;

/**
 * Tells a silent gateway from a slow one. A gateway answers a probe at once, however long its proofs take, so only
 * one that owes answers and leaves a probe overdue is silent.
 */
export class Pulse {
  readonly #probeAfterMs: number;
  readonly #probe: () => void;
  /** One for each try in flight. */
  readonly #watchers = new Set<Errand>();
  #quietFrom = 0;
  #probedAt: number | undefined;
  #roundTripMs: number | undefined;
  #shortestMs: number | undefined;
  #silent = false;
  #alive = false;
  #cautiousUntil = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** Calls `probe` when a gateway that owes answers has said nothing for `probeAfterMs`. */
  constructor(probeAfterMs: number, probe: () => void) {
    this.#probeAfterMs = probeAfterMs;
    this.#probe = probe;
  }

  /** Tells a try, until it is closed, when the gateway is found silent and when it speaks again. */
  watch(errand: Errand): void {
    if (this.#watchers.add(errand).size === 1) this.#restart();
    else if (this.#silent) errand.report({ kind: "silent" });
    errand.signal.addEventListener("abort", () => {
      this.#watchers.delete(errand);
      if (this.#watchers.size > 0) return;
      clearTimeout(this.#timer);
      this.#probedAt = undefined;
    });
  }

  /** Notes a word from the gateway. The round trip rises at once and falls slowly, so a late link is given longer. */
  hear(): void {
    this.#alive = true;
    this.#quietFrom = performance.now();
    if (this.#silent) {
      this.#cautiousUntil = this.#quietFrom + CAUTION_MS;
      for (const errand of this.#watchers) errand.report({ kind: "heard" });
    }
    this.#silent = false;
    if (this.#probedAt === undefined) return;
    this.measure(this.#quietFrom - this.#probedAt);
    this.#restart();
  }

  /** Whether the gateway has spoken, and not been found silent since. */
  get alive(): boolean {
    return this.#alive;
  }

  /** The shortest round trip so far: the distance to the gateway, without any queue. */
  get distanceMs(): number {
    return this.#shortestMs ?? 0;
  }

  measure(roundTripMs: number): void {
    this.#shortestMs = Math.min(roundTripMs, this.#shortestMs ?? Infinity);
    this.#roundTripMs = Math.max(roundTripMs, (this.#roundTripMs ?? 0) * 0.75);
  }

  #restart(): void {
    this.#quietFrom = performance.now();
    this.#probedAt = undefined;
    this.#silent = false;
    this.#checkIn(this.#probeAfterMs);
  }

  #checkIn(ms: number): void {
    const due = performance.now() + ms;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#check(performance.now() - due), ms);
  }

  #check(lateMs: number): void {
    const untilProbe = this.#quietFrom + this.#probeAfterMs - performance.now();
    if (untilProbe > 0) {
      this.#checkIn(untilProbe);
    } else if (this.#probedAt === undefined) {
      this.#probedAt = performance.now();
      const graceMs = this.#roundTripMs === undefined ? FIRST_GRACE_MS : MIN_GRACE_MS + 2 * this.#roundTripMs;
      this.#checkIn(performance.now() < this.#cautiousUntil ? Math.max(graceMs, CAUTIOUS_GRACE_MS) : graceMs);
      this.#probe();
    } else if (lateMs > STALL_MS) {
      this.#checkIn(MIN_GRACE_MS); // the reply may be waiting to be read
    } else {
      this.#silent = true;
      this.#alive = false;
      for (const errand of this.#watchers) errand.report({ kind: "silent" });
    }
  }
}
