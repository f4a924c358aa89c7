// The outbox: how a payment enters it, and how it leaves once its deal is over.

import type { CallOptions } from "../client/options.js";
import type { Spend } from "../verify/spend.js";
import type { Core } from "./core.js";
import { Facts, SIDES } from "./deal.js";
import { encodePayment } from "./encode.js";
import { ABORTED, demand, unsettled } from "./errors.js";
import { after, type History } from "./history.js";
import { inputsOf, type Payment } from "./payment.js";
import { billTagIn, Kind } from "./records.js";

/**
 * Puts a payment in the outbox. No signature for it may leave before: the tree holds only the deal's
 * hash, so a voucher that is bound to a deal which nobody remembers is frozen for good.
 *
 * It stays in the outbox if the store fails, since the record may be there all the same, and a bill must not get a second.
 */
export async function enter({ holdings, records }: Core, p: Payment, options: CallOptions): Promise<void> {
  holdings.open.set(p.deal.payload, p);
  await records.put(records.paymentName(Kind.open, p), encodePayment(p), options);
}

/** Sends spends until the deal is decided, and settles it. It throws "aborted" or "unsettled" unless the deal commits. */
export async function drive(core: Core, p: Payment, spends: readonly Spend[], options: CallOptions): Promise<void> {
  const known = await core.prover.decide(p.deal, spends, options).catch(unsettled);
  if (isOver(core, p, known)) await settle(core, p, known, options).catch(unsettled);
  demand(p.deal.decide(known) === "committed", "aborted", ABORTED);
}

/** Settles a deal that may have ended long ago, so that its proceeds may be spent too. It returns whether it is over. */
export async function catchUp(core: Core, p: Payment, options: CallOptions): Promise<boolean> {
  const known = await core.prover.prove(new Facts(), p.deal.ids, options);
  if (!isOver(core, p, known)) return false;
  const ids = proceeds(core, p, known).map((h) => h.id);
  await settle(core, p, await core.prover.prove(known, ids, options), options);
  return true;
}

/** A deal that aborts early is not over while a signature of the wallet's could still bind a voucher to it. */
function isOver({ keys }: Core, p: Payment, known: Facts): boolean {
  const atRisk = (h: History) => known.isOpen(h.id, p.bill.lastRound) && keys.owns(h.owner, h.nonce);
  return p.deal.decide(known) !== undefined && !inputsOf(p).some(atRisk);
}

/** The vouchers that a deal has given this wallet, but for those known to be spent since. */
function proceeds({ keys }: Core, p: Payment, known: Facts): History[] {
  return inputsOf(p)
    .flatMap((h) => SIDES.flatMap((side) => (p.deal.yields(known, h.id, side) && after(h, p.deal, side)) || []))
    .filter((h) => !known.spent.has(h.id) && keys.owns(h.owner, h.nonce));
}

/** The payment leaves the outbox last, so after a crash it is all done again. */
async function settle(core: Core, p: Payment, known: Facts, options: CallOptions): Promise<void> {
  const { holdings, records, keys } = core;
  const paid = p.deal.decide(known) === "committed";
  const receipt = records.paymentName(paid ? Kind.committed : Kind.aborted, p);
  await Promise.all([
    holdings.keep(proceeds(core, p, known), options),
    records.put(receipt, encodePayment(p), options),
    holdings.dropSpent(known, options),
  ]);
  // A deal that names a chip which this copy lacks may have outputs for that chip, and the record is their only trace.
  if (keys.isParty(p)) await records.delete([records.paymentName(Kind.open, p)], options);
  if (paid) holdings.paid.set(billTagIn(receipt), receipt);
  holdings.open.delete(p.deal.payload);
}
