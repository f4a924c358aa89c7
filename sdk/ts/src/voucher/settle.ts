// The outbox: how a payment enters it, and how it leaves once its deal is over.

import type { CallOptions } from "../client/options.js";
import { messageOf, UnavailableError } from "../client/result.js";
import type { Hash } from "../verify/bytes.js";
import { type Spend, stateId } from "../verify/spend.js";
import type { Core } from "./core.js";
import { type Facts, SIDES, type Side } from "./deal.js";
import type { Detour } from "./detour.js";
import { encodePayment } from "./encode.js";
import { ABORTED, hasCode, unsettled, VoucherError } from "./errors.js";
import { after, type History } from "./history.js";
import { Inquiry } from "./inquiry.js";
import { inputsOf, type Payment } from "./payment.js";
import { checkInTime } from "./prover.js";
import { dealTagIn, Kind } from "./records.js";
import { throwAny } from "./shelf.js";

/**
 * Puts a payment in the outbox. No signature for it may leave before: the tree holds only the deal's
 * hash, so a voucher that is bound to a deal which nobody remembers is frozen for good.
 *
 * It stays in the outbox if the store fails, since the record may be there all the same, and a bill must not get a second.
 */
export async function enter({ holdings, records }: Core, p: Payment, options: CallOptions): Promise<void> {
  holdings.open.set(p.deal.payload, p);
  await records.put(records.openName(p), encodePayment(p), options);
}

/**
 * Sends spends, again each round if need be, until the deal is decided, and settles it. It throws "aborted" or
 * "unsettled" unless the deal commits. If the token's rate or quota has held a spend up, that is the error's cause.
 */
export async function drive(core: Core, p: Payment, spends: readonly Spend[], options: CallOptions): Promise<void> {
  const inquiry = new Inquiry(core, options);
  const { known } = inquiry;
  let limited: UnavailableError | undefined;
  const send = async (spend: Spend) => {
    const result = await core.client.spend(spend, options);
    if (result.outcome === "certified" || result.outcome === "conflict") inquiry.add({ ...result, outcome: "spent" });
    else if (result.outcome !== "expired") {
      const refusal = new UnavailableError(result.reason, result.refusal);
      if (result.refusal === "unauthorized") throw refusal;
      if (result.refusal !== "rate limited") return;
      core.priority.press();
      limited = refusal; // the token may earn the rest in time
    }
  };
  const failure = (code: "aborted" | "unsettled", problem: string, cause?: unknown) =>
    new VoucherError(code, limited ? `${problem}: ${limited.message}` : problem, { cause: limited ?? cause });
  try {
    while (!p.deal.decide(known)) {
      const unsent = spends.filter(({ owner, source }) => !known.spent.has(stateId(owner, source)));
      const [bound, limitedBefore] = [known.spent.size, limited];
      await Promise.all(unsent.map(send)); // at once, to share a round
      // A round has passed, and a lookup would take half of what a phone earns in one.
      if (limited !== limitedBefore && known.spent.size > bound) continue;
      if (!p.deal.decide(known)) await watch(core, inquiry, p);
    }
  } catch (error) {
    if (!p.deal.decide(known)) throw failure("unsettled", messageOf(error), error);
  }
  if (core.holdings.reopened.has(p)) core.holdings.synced = false; // its proceeds may be spent already
  await settle(core, p, known, proceeds(core, p, known), options).catch(unsettled);
  if (p.deal.decide(known) === "aborted") throw failure("aborted", ABORTED);
}

/**
 * Waits a round for news of an undecided deal. Each state costs one of a phone's two requests a second, so it asks about
 * one unspent leg, and about the rest only once that is spent or out of time. The deal cannot commit without that leg.
 */
export async function watch({ keys }: Core, inquiry: Inquiry, p: Payment): Promise<void> {
  const { known } = inquiry;
  // A withheld leg is proved once it is spent.
  const first =
    inquiry.provable(p.deal.ids)[0] ?? known.notSpent(p.deal.ids).find((id) => inquiry.heardAt(id) < p.bill.lastRound);
  if (!first) throw new UnavailableError("the proof that the deal has aborted needs an access token", "unauthorized");
  await inquiry.survey([first], inquiry.heardAt(first) + 1);
  if (!known.isOpen(first, p.bill.lastRound)) await inquiry.standing(p.deal, keys.ownLegs(p), known.unspentAt(first));
}

/** A deal that aborts early is not over while a signature of the wallet's could still bind a voucher to it. */
export function isOver({ keys }: Core, p: Payment, known: Facts): boolean {
  const atRisk = (h: History) => known.isOpen(h.id, p.bill.lastRound) && keys.owns(h.owner, h.nonce);
  return p.deal.decide(known) !== undefined && !inputsOf(p).some(atRisk);
}

/**
 * Whether a deal is decided, and can bind no more of the wallet's vouchers.
 * Unless it is over too, a leg that could not be looked up may still have a refund.
 */
export function hasEnded(core: Core, p: Payment, known: Facts): boolean {
  return isOver(core, p, known) || (p.deal.decide(known) === "aborted" && core.proved.round >= p.bill.lastRound);
}

/** The wallet's own among those outputs of a deal that exist. */
export function outputs({ keys }: Core, p: Payment, exists: (input: Hash, side: Side) => boolean): History[] {
  return inputsOf(p)
    .flatMap((h) => SIDES.flatMap((side) => (exists(h.id, side) && after(h, p.deal, side)) || []))
    .filter((h) => keys.owns(h.owner, h.nonce));
}

/** The vouchers that a deal has given this wallet. */
export function proceeds(core: Core, p: Payment, known: Facts): History[] {
  return outputs(core, p, (input, side) => p.deal.yields(known, input, side));
}

/**
 * Stores a decided deal's receipt, and those of its proceeds that are not stored yet. Then, if the deal has
 * ended, it takes the payment out of the outbox. That comes last, so after a crash it is all done again.
 * Until the deal is over, its receipt is kept, and each `sync` replays it.
 */
export async function settle(core: Core, p: Payment, known: Facts, gained: readonly History[], options: CallOptions) {
  const { holdings, records, keys } = core;
  const receipt = records.paymentName((await isPaid(core, p, known, options)) ? Kind.committed : Kind.aborted, p);
  await Promise.all([
    holdings.keep(gained, options),
    // With no guard, a deal's hash does not cover the bill. A second bill that a party makes up for it gets no receipt.
    holdings.noteEnd(receipt) === receipt && records.put(receipt, encodePayment(p), options),
    holdings.dropSpent(known, p.deal.ids, options),
  ]);
  if (!hasEnded(core, p, known)) return;
  if (keys.isParty(p)) await records.delete([records.openName(p)], options);
  if (isOver(core, p, known))
    holdings.finished.set(dealTagIn(receipt), keys.interestIn(p, receipt[0] === Kind.aborted));
  else holdings.unread = true;
  holdings.open.delete(p.deal.payload);
}

/**
 * What a decided deal's receipt is to say. A payment that came too late for the till's
 * account has given the till nothing, so its receipt is no reason for goods or a refund.
 */
async function isPaid(core: Core, p: Payment, known: Facts, options: CallOptions): Promise<boolean> {
  if (p.deal.decide(known) !== "committed") return false;
  try {
    if (core.keys.isPayee(p.bill) && core.keys.ownLegs(p).length === 0) await checkInTime(core, p, options);
    return true;
  } catch (error) {
    if (hasCode(error, "lapsed")) return false;
    throw error;
  }
}

/** Settles the deals that are decided. One with a leg on a shard that is down holds up no other. */
export async function settleOutbox(core: Core, options: CallOptions, detour?: Detour): Promise<void> {
  const failures: unknown[] = [];
  const note = (error: unknown) => failures.push(error);
  for (const p of [...core.holdings.open.values()]) {
    const inquiry = Inquiry.forSync(core, options, detour).recall(p.deal);
    const { known } = inquiry;
    await inquiry.standing(p.deal, core.keys.ownLegs(p)).catch(note);
    if (!p.deal.decide(known)) continue;
    // The record may be old, and its proceeds spent. Each is stored as it is found unspent, so a call that runs out
    // of time leaves less for the next. Those that cannot be looked up are kept, and `checkHeld` reports that.
    const gained = proceeds(core, p, known);
    const unstored = await core.holdings.admit(inquiry, gained, options).catch(() => gained);
    await settle(core, p, known, unstored ?? [], options).catch(note);
  }
  throwAny(failures);
}
