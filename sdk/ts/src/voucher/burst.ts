// A phone's token earns two requests a second and saves up 100, which a large payment needs to be checked in time.
// So `sync` takes half of them at once, and goes on at that rate, unless the token proves to be a faster one.

import type { Client } from "../client/client.js";
import type { CallOptions } from "../client/options.js";
import type { Refusal } from "../machine/events.js";
import { MIN_RETRY_MS } from "../machine/waits.js";
import { pause } from "../time.js";
import { MAX_BUNDLE_STATES } from "../verify/bundle.js";
import { newNonce } from "./keys.js";
import { hashFor } from "./terms.js";

const [PHONE_RATE, SYNC_BURST, LEAST_BUNDLE] = [2, 50, 4];
/** A gateway cuts off a caller that is refused for long at over four times its rate, so probes are far apart. */
const [SLOW_FOR_MS, FAST_FOR_MS] = [15_000, 60_000];
/** The longest wait that a client reports. A token that must wait less for a full bundle soon earns any burst back. */
const SLOW_WAIT_MS = 2000;

export const madeUpState = () => hashFor("probe", newNonce());

/** What `sync` may take of the token's requests. */
export class Allowance {
  /** When it would have been empty, had it grown ever since. */
  #emptyAt = -Infinity;
  #fast = false;
  /** Of that finding. */
  #expires = -Infinity;

  get #left(): number {
    return Math.min(((performance.now() - this.#emptyAt) / 1000) * PHONE_RATE, SYNC_BURST);
  }

  /** How many of some lookups may be made, once that is any. */
  async wait(client: Client, wanted: number, options: CallOptions): Promise<number> {
    while (!options.signal?.aborted) {
      const known = performance.now() < this.#expires;
      if (known && this.#fast) break;
      if (this.#left >= Math.min(wanted, LEAST_BUNDLE)) return Math.min(Math.floor(this.#left), wanted);
      await (known ? pause(MIN_RETRY_MS, options.signal) : this.#probe(client, options));
    }
    return wanted;
  }

  /** Notes lookups that were served. A refusal is free. */
  use(count: number): void {
    this.#emptyAt = performance.now() - (Math.max(this.#left - count, 0) / PHONE_RATE) * 1000;
  }

  /**
   * Asks for a full bundle, as no gateway says what a token's limits are. With
   * the allowance used up a phone cannot afford one, and is refused at no cost to it.
   */
  async #probe(client: Client, options: CallOptions): Promise<void> {
    let fast = true;
    const giveUp = (why: Refusal, _: string, waitMs: number) => {
      fast = why !== "rate limited" || waitMs < SLOW_WAIT_MS;
      return true;
    };
    await client.prove(Array(MAX_BUNDLE_STATES).fill(madeUpState()), { ...options, giveUp }).catch(() => {});
    if (options.signal?.aborted) return;
    [this.#fast, this.#expires] = [fast, performance.now() + (fast ? FAST_FOR_MS : SLOW_FOR_MS)];
  }
}
