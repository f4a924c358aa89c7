import { Domain, type Hash, hashIn, join } from "../verify/bytes.js";
import type { Deal, Side } from "./deal.js";
import {
  domain,
  encodeOwner,
  encodeState,
  hashFor,
  MAX_HISTORY,
  MAX_LEGS,
  type Value,
  type VoucherState,
} from "./terms.js";

/** A deal, the leg of it that a history enters by, and the output that it follows. */
export interface Step {
  readonly deal: Deal;
  readonly input: Hash;
  readonly side: Side;
}

/** A voucher: a state that its issuer vouches for, the deals since, and the state that they lead to. */
export interface History extends VoucherState {
  readonly first: VoucherState;
  readonly signature: string;
  readonly steps: readonly Step[];
  readonly id: Hash;
  /** The vouchers in all its deals. */
  readonly cost: number;
}

export interface Voucher extends Value {
  /** Names the voucher as it was issued. Its parts keep the serial through every payment and restatement. */
  readonly serial: string;
  /** Of its state, which a lookup shows to be spent or not. */
  readonly id: Hash;
  readonly owner: string;
  /** The spends that it rests on. No payment may take that over MAX_HISTORY - MAX_LEGS: have it restated first. */
  readonly history: number;
}

export const LONG_HISTORY = "a voucher's history is too long; have its issuer restate it";

/**
 * It covers the terms and the amount. Otherwise one issuer could describe a state that holds
 * another's voucher as a trifle of its own, and its holder would spend it as that.
 */
export const sourceOf = (state: VoucherState) => hashFor("state", encodeState(state));

const idOf = (state: VoucherState) => hashIn(Domain.stateId, encodeOwner(state.owner), sourceOf(state));

/** What an issuer signs to vouch for a state, whether it issues or restates it. */
export const statement = (network: Hash, state: VoucherState) => join(domain("statement"), network, idOf(state));

export function newHistory(first: VoucherState, signature: string): History {
  return { ...first, first, signature, steps: [], id: idOf(first), cost: 0 };
}

/** The voucher that a deal makes of another for one side, if it gives that side anything. */
export function after(h: History, deal: Deal, side: Side): History | undefined {
  const state = deal.output(h, h.id, side);
  const steps = [...h.steps, { deal, input: h.id, side }];
  return state && { ...h, ...state, steps, id: idOf(state), cost: h.cost + deal.vouchers };
}

/** Whether the history could take any deal, and still be read. */
export const hasRoom = (h: History) => h.cost + MAX_LEGS <= MAX_HISTORY;

/** Whether all that a deal of so many legs can make of the voucher could still be redeemed. */
export const outlasts = (h: History, legs: number) => h.cost + legs + MAX_LEGS <= MAX_HISTORY;

/** The legs that are spent if the step is true. A refund also rests on one leg that shows the abort. */
export const spendsIn = ({ deal, input, side }: Step) => (side === "refund" ? [input] : deal.ids);

export function describe({ value, serial, id, owner, cost }: History): Voucher {
  return { ...value, serial, id, owner, history: cost };
}
