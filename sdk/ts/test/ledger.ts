// A network in memory, for tests that play too many deals to wait for real rounds. It makes no proofs.

import { type Client, type Hash, type ProveOptions, type Spend, stateId, UnavailableError } from "../src/node.js";
import { Chain } from "./chain.js";
import { network } from "./vectors.js";

const checkpoint = new Chain().idleUntil(1).checkpoint();
/** The most states that the token allows in a bundle. */
const BURST = 2;
/** A shard takes a spend only while its last round is this far away. */
const MARGIN = 10;

/** It has two shards. A round passes only when a call needs one, so it uses no clock. */
export class Ledger {
  round = 1;
  /** In Unix milliseconds. */
  dateOf = (round: number) => round;
  /** The date that answers show. While it is behind `dateOf`, wallets learn of a lapse only once they have paid. */
  newestDate = 0;
  readonly leaves = new Map<Hash, { payload: Hash; round: number }>();

  bind({ owner, source, payload, lastRound = Infinity }: Spend) {
    const id = stateId(owner, source);
    if (!this.leaves.has(id) && this.round + MARGIN <= lastRound) this.leaves.set(id, { payload, round: ++this.round });
    const state = this.#state(id);
    if (state.outcome === "unspent") return { outcome: "expired" };
    return { ...state, outcome: state.payload === payload ? "certified" : "conflict" };
  }

  /** The calls that a wallet makes. Each calls `admit` first, which may throw. */
  client(admit: () => void): Client {
    const prove = async (ids: readonly Hash[], { minRound = 0, giveUp }: ProveOptions = {}) => {
      admit();
      if (ids.length > BURST) {
        giveUp?.("invalid", "too many states", 0);
        throw new UnavailableError("too many states", "invalid");
      }
      this.round = Math.max(this.round, minRound);
      return { states: ids.map((id) => this.#state(id)) };
    };
    const admitted = async <T>(answer: () => T) => {
      admit();
      return answer();
    };
    const ranges = [0, 1].map((shard) => ({ shard, first: 128 * shard, last: 128 * shard + 127 }));
    return {
      network,
      verifier: { checkpoint: () => this.#newest() },
      prove,
      lookup: async (id: Hash, options?: ProveOptions) => (await prove([id], options)).states[0],
      latest: () => admitted(() => this.#newest()),
      round: (round: number) => admitted(() => ({ header: { round, time: this.dateOf(round) } })),
      status: () => admitted(() => ({ ranges })),
      spend: (spend: Spend) => admitted(() => this.bind(spend)),
    } as unknown as Client;
  }

  #newest() {
    return { header: { round: this.round, time: this.newestDate }, checkpoint };
  }

  #state(id: Hash) {
    const leaf = this.leaves.get(id);
    return { stateId: id, asOf: this.#newest(), outcome: leaf ? "spent" : "unspent", ...leaf };
  }
}
