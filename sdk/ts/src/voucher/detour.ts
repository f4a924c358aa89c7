import type { Client } from "../client/client.js";
import type { CallOptions, LookupOptions, ProveOptions } from "../client/options.js";
import { messageOf, UnavailableError } from "../client/result.js";
import type { Status } from "../client/rounds.js";
import type { Refusal } from "../machine/events.js";
import type { Bundle } from "../verify/bundle.js";
import type { Hash } from "../verify/bytes.js";
import type { State } from "../verify/verifier.js";

// Why a detour has passed some states over.
export class OutOfReachError extends UnavailableError {}
export class RationedError extends UnavailableError {}

/** Tells the ration from the token's rate, which has the same refusal. If it is missed, the others only wait. */
const RATION_REASON = "show other states";

function obstacleIn(why: Refusal | undefined, reason: string): UnavailableError | undefined {
  if (why === "no quorum" || why === "overloaded") return new OutOfReachError(reason, why);
  return why === "rate limited" && reason.includes(RATION_REASON) ? new RationedError(reason, why) : undefined;
}

/**
 * Stands in for the client in a pass of `sync` that waits neither for a shard nor
 * for a rationed proof. So those cannot use up the time of the vouchers that do not need them.
 */
export class Detour {
  /** A state that it has passed over, of each shard. */
  readonly missed = new Map<number, Hash>();
  readonly #client: Client;
  /** Fetched at the first refusal. Without them, all states count as one shard's. */
  #ranges: Status["ranges"] | undefined;
  /** The shards that have refused, and are not asked again. */
  readonly #down = new Map<number, OutOfReachError>();

  constructor(client: Client) {
    this.#client = client;
  }

  async prove(ids: readonly Hash[], options: ProveOptions): Promise<Bundle> {
    for (const shard of this.byShard(ids).keys()) if (this.#down.has(shard)) throw this.#down.get(shard);
    const giveUp = (why: Refusal, reason: string, waitMs: number) =>
      Boolean(obstacleIn(why, reason) ?? options.giveUp?.(why, reason, waitMs));
    try {
      return await this.#client.prove(ids, { ...options, giveUp });
    } catch (error) {
      const obstacle = error instanceof UnavailableError && obstacleIn(error.refusal, messageOf(error));
      if (obstacle) await this.#note(ids, obstacle, options);
      throw obstacle || error;
    }
  }

  async lookup(id: Hash, options: LookupOptions): Promise<State> {
    return (await this.prove([id], { ...options, giveUp: (why) => why === "rate limited" })).states[0] as State;
  }

  /** Splits a list into each shard's states. */
  byShard(ids: readonly Hash[]): Map<number, Hash[]> {
    const groups = new Map<number, Hash[]>();
    for (const id of ids) {
      const byte = Number.parseInt(id.slice(0, 2), 16);
      const shard = this.#ranges?.find(({ first, last }) => first <= byte && byte <= last)?.shard ?? 0;
      if (!groups.get(shard)?.push(id)) groups.set(shard, [id]);
    }
    return groups;
  }

  /** Remembers a failure, once it is narrowed down to one state or one shard. */
  async #note(ids: readonly Hash[], obstacle: UnavailableError, options: CallOptions): Promise<void> {
    if (obstacle instanceof OutOfReachError) {
      this.#ranges ??= (await this.#client.status(options).catch(() => undefined))?.ranges;
    }
    const [shard = 0, ...others] = this.byShard(ids).keys();
    if (others.length > 0 || (obstacle instanceof RationedError && ids.length > 1)) return;
    if (obstacle instanceof OutOfReachError) this.#down.set(shard, obstacle);
    this.missed.set(shard, ids[0] as Hash);
  }
}
