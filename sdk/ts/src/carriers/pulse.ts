import type { Caution } from "./caution.js";

/** A probe is overdue after this and two round trips, or after FIRST_GRACE_MS while the round trip is not known. */
const MIN_GRACE_MS = 200;
const FIRST_GRACE_MS = 1000;
/** A timer this late shows that the program itself was held up. */
const STALL_MS = 50;

/**
 * Tells a silent gateway from a slow one. A gateway answers a probe at once, however long its proofs take, so only
 * one that owes answers and leaves a probe overdue is silent.
 */
export class Pulse {
  readonly #probeAfterMs: number;
  readonly #caution: Caution;
  readonly #probe: () => void;
  /** One for each try in flight. */
  readonly #watchers = new Set<{ onSilence(): void }>();
  #quietFrom = 0;
  #probedAt: number | undefined;
  #roundTripMs: number | undefined;
  #shortestMs: number | undefined;
  #silent = false;
  #heard = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** Calls `probe` when a gateway that owes answers has said nothing for `probeAfterMs`. */
  constructor(probeAfterMs: number, caution: Caution, probe: () => void) {
    this.#probeAfterMs = probeAfterMs;
    this.#caution = caution;
    this.#probe = probe;
  }

  /** Runs one try, and calls `onSilence` if the gateway is found silent before it ends. */
  async watch<T>(onSilence: () => void, work: () => Promise<T>): Promise<T> {
    const watcher = { onSilence };
    if (this.#watchers.add(watcher).size === 1) this.#restart();
    else if (this.#silent) onSilence();
    try {
      return await work();
    } finally {
      this.#watchers.delete(watcher);
      if (this.#watchers.size === 0) {
        clearTimeout(this.#timer);
        this.#probedAt = undefined;
      }
    }
  }

  /** Notes a word from the gateway. The round trip rises at once and falls slowly, so a late link is given longer. */
  hear(): void {
    this.#heard = true;
    this.#quietFrom = performance.now();
    if (this.#silent) this.#caution.falseAlarm();
    this.#silent = false;
    if (this.#probedAt === undefined) return;
    this.measure(this.#quietFrom - this.#probedAt);
    this.#restart();
  }

  /** Whether the gateway has ever spoken. */
  get heard(): boolean {
    return this.#heard;
  }

  /** The shortest round trip so far: the distance to the gateway, without any queue. */
  get distanceMs(): number {
    return this.#shortestMs ?? 0;
  }

  noteDistance(roundTripMs: number): void {
    this.#shortestMs = Math.min(roundTripMs, this.#shortestMs ?? Infinity);
  }

  measure(roundTripMs: number): void {
    this.noteDistance(roundTripMs);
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
      this.#checkIn(this.#caution.extend(graceMs));
      this.#probe();
    } else if (lateMs > STALL_MS) {
      this.#checkIn(MIN_GRACE_MS); // the reply may be waiting to be read
    } else {
      this.#silent = true;
      for (const watcher of this.#watchers) watcher.onSilence();
    }
  }
}
