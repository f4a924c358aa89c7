// What keeps a client's tries from adding to an overload.

/** How much longer than it must an answer may take, beyond the way there and back. */
export const LATE_BY_MS = 250;
/** How many busy gateways a request is sent to before it is refused. */
export const MAX_BUSY_ANSWERS = 2;

/** Each request that is answered earns 1, so one in this many can have an extra try. */
const EXTRA_TRY_COST = 32;
const MAX_CREDIT = 16 * EXTRA_TRY_COST;

/**
 * Bounds the extra tries that overdue answers cause. Only one that another gateway answers promptly is free, as that
 * shows room to spare.
 */
export class Allowance {
  /** Starts empty, or a crowd of new clients could double the load. */
  #credit = 0;

  earn(amount = 1): void {
    this.#credit = Math.min(this.#credit + amount, MAX_CREDIT);
  }

  take(): boolean {
    if (this.#credit < EXTRA_TRY_COST) return false;
    this.#credit -= EXTRA_TRY_COST;
    return true;
  }

  payBack(): void {
    this.earn(EXTRA_TRY_COST);
  }
}

const HALVINGS_PER_REFUSAL = 0.5;
const MAX_HALVINGS = 6;
/** Refusals this close count once: they were sent before the share was cut. */
const SAME_NEWS_MS = 100;
/** How long after the last refusal everything is sent again. */
const THROTTLE_MS = 2500;

/**
 * Holds back a share of the requests for a gateway that has said it is busy. Refusing a single call costs a gateway
 * over half of what serving it does, so it gets through a flood only if most are refused before they are sent.
 */
export class Throttle<Refusal> {
  #refusal: Refusal | undefined;
  /** The share that was sent at that refusal had been halved this many times. */
  #halvings = 0;
  #refusedAt = 0;

  noteBusy(refusal: Refusal): void {
    if (this.#refusal && performance.now() - this.#refusedAt < SAME_NEWS_MS) return;
    this.#halvings = Math.min(this.#halvingsNow() + HALVINGS_PER_REFUSAL, MAX_HALVINGS);
    this.#refusal = refusal;
    this.#refusedAt = performance.now();
  }

  /** Returns the refusal to give in the gateway's name, or nothing if a request may be sent. */
  draw(): Refusal | undefined {
    return Math.random() < 2 ** -this.#halvingsNow() ? undefined : this.#refusal;
  }

  /** Falls slowly at first, as the gateway was busy a moment ago. */
  #halvingsNow(): number {
    const passed = Math.min((performance.now() - this.#refusedAt) / THROTTLE_MS, 1);
    return this.#halvings * (1 - passed ** 2);
  }
}
