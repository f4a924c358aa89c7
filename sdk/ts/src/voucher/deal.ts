import { type Hash, integer, join } from "../verify/bytes.js";
import type { Binding, State } from "../verify/verifier.js";
import { amountOf, encodeList, encodeOwner, hashFor, type VoucherState } from "./terms.js";

/** A leg's outputs, in the order of their numbers. The first two exist if the deal commits. */
export const SIDES = ["payee", "payer", "refund"] as const;
export type Side = (typeof SIDES)[number];

/** Gives the payee a share of one voucher, and the payer the rest. So no deal can name outputs that do not add up. */
export interface Leg {
  readonly id: Hash;
  /** In a history, another voucher's share may be any 64 bits. */
  readonly share: bigint;
}

/**
 * Marks a guard's leg. It is above any amount, so the leg has no outputs.
 *
 * A guard is a worthless state that follows from a payer's seed and a bill, and is the last leg of the bill's deal.
 * Devices that cannot see each other's records may each pay a bill, with different vouchers. But they all spend the same
 * guard, which the network binds once, so at most one of their deals commits.
 */
export const GUARD_SHARE = 2n ** 64n - 1n;

export interface Parties {
  readonly nonce: string;
  /** The last round in which a leg counts. */
  readonly lastRound: number;
  readonly payee: string;
  readonly payer: string;
}

/** Verified answers about states, from any rounds. "Spent" is true for ever, and a later "unspent" implies an earlier. */
export class Facts {
  readonly spent = new Map<Hash, Binding>();
  readonly unspent = new Map<Hash, number>();
  /** The newest round that the network is known to have reached. */
  round = 0;
  /** The latest date that a round is known to have, in Unix milliseconds. */
  date = 0;

  add(...states: readonly State[]): void {
    for (const s of states) {
      this.reach(s.asOf.header);
      if (s.outcome === "spent") this.spent.set(s.stateId, { payload: s.payload, round: s.round });
      else this.unspent.set(s.stateId, Math.max(this.unspentAt(s.stateId), s.asOf.header.round));
    }
  }

  reach({ round, time }: { round: number; time: number }): void {
    this.date = Math.max(this.date, time);
    this.round = Math.max(this.round, round);
  }

  /** Adds what other facts say of one state. */
  copy(from: Facts, id: Hash): this {
    const binding = from.spent.get(id);
    if (binding) this.spent.set(id, binding);
    else this.unspent.set(id, Math.max(this.unspentAt(id), from.unspentAt(id)));
    return this;
  }

  /** Those of some states that are not known to be spent. */
  notSpent(ids: readonly Hash[]): Hash[] {
    return ids.filter((id) => !this.spent.has(id));
  }

  /** The latest round in which a state is known to have been unspent. All were in round 0. */
  unspentAt(id: Hash): number {
    return this.unspent.get(id) ?? 0;
  }

  /** Whether a signature with this last round could still bind a state, for all that is known. */
  isOpen(id: Hash, lastRound: number): boolean {
    return !this.spent.has(id) && this.unspentAt(id) < lastRound;
  }
}

/**
 * Shares some vouchers out between two parties, all or nothing. Every voucher is spent to the deal's hash.
 * Nobody coordinates it: all shards share one root, and each leaf carries its round, so the leaves decide.
 */
export class Deal {
  readonly parties: Parties;
  readonly legs: readonly Leg[];
  readonly ids: readonly Hash[];
  readonly bytes: Uint8Array;
  readonly payload: Hash;

  constructor({ nonce, lastRound, payee, payer }: Parties, legs: readonly Leg[]) {
    this.parties = { nonce, lastRound, payee, payer };
    this.legs = legs;
    this.ids = legs.map((leg) => leg.id);
    const listed = encodeList(legs, ({ id, share }) => join(id, integer(share, 8)));
    this.bytes = join(nonce, integer(lastRound, 8), encodeOwner(payee), encodeOwner(payer), listed);
    this.payload = hashFor("deal", this.bytes);
  }

  /** Counts the legs but for a guard. The limits on deals and histories go by that. */
  get vouchers(): number {
    return this.legs.length - Number(this.legs.at(-1)?.share === GUARD_SHARE);
  }

  /** Whether a state is listed twice. One spend would bind both legs, and count twice towards a price. */
  get repeats(): boolean {
    return new Set(this.ids).size < this.ids.length;
  }

  /** What one side gets of an input, if anything. */
  output(input: VoucherState, id: Hash, side: Side): VoucherState | undefined {
    const { value } = input;
    const share = this.legs.find((leg) => leg.id === id)?.share;
    if (share === undefined || share > value.amount) return undefined;
    const origin = hashFor("output", this.payload, id, integer(SIDES.indexOf(side), 1));
    if (side === "refund") return { ...input, origin };
    const amount = side === "payee" ? Number(share) : value.amount - Number(share);
    if (amount === 0) return undefined;
    return { ...input, value: amountOf(value, amount), owner: this.parties[side], nonce: this.parties.nonce, origin };
  }

  /**
   * The rule for deals. One commits if every leg is bound to it by its last round. It aborts if any leg is
   * bound to something else, bound later, or unspent as of that round or a later one.
   *
   * A leaf is written once, and its round is the first whose root holds it. So a leg that is unspent as of the last
   * round can only be bound late, no two sets of facts disagree, and from the last round on the network can prove one.
   */
  decide(known: Facts): "committed" | "aborted" | undefined {
    const { lastRound } = this.parties;
    const missing = this.ids.filter((id) => {
      const leaf = known.spent.get(id);
      return leaf?.payload !== this.payload || leaf.round > lastRound;
    });
    if (missing.length === 0) return "committed";
    return missing.every((id) => known.isOpen(id, lastRound)) ? undefined : "aborted";
  }

  /** Whether the facts show that one output of a leg exists. */
  yields(known: Facts, id: Hash, side: Side): boolean {
    if (side !== "refund") return this.decide(known) === "committed";
    // A leg that is bound elsewhere has gone there, and one that is unspent is still its owner's.
    return this.decide(known) === "aborted" && known.spent.get(id)?.payload === this.payload;
  }
}
