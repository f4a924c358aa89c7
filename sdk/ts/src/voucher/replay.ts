// A receipt has all that it takes to rebuild its deal's outputs. So a wallet reads each one once, and makes sure that
// every output of its own is held or spent. That seldom takes a lookup, since later receipts show what was spent.

import type { CallOptions } from "../client/options.js";
import type { Core, Reconciliation } from "./core.js";
import { OutOfReachError, RationedError } from "./detour.js";
import { Inquiry } from "./inquiry.js";
import { parseStoredPayment } from "./parse.js";
import type { Payment } from "./payment.js";
import { dealTagIn, each, Kind, MAX_FAILED_READS } from "./records.js";
import { hasEnded, isOver, outputs, proceeds, settle } from "./settle.js";
import { named, read, throwAny } from "./shelf.js";

/** The wallet's outputs of a paid deal, or the refunds that an aborted one may have given it. */
const claimed = (core: Core, receipt: string, p: Payment) =>
  outputs(core, p, (_, side) => (receipt[0] === Kind.committed) !== (side === "refund"));

/** Reads the receipts that are new to the wallet. A paid one was written on a proof that its inputs are spent. */
export async function readReceipts(r: Reconciliation): Promise<void> {
  const { holdings, keys, stores, options } = r;
  const isNew = (name: string) => !holdings.finished.has(dealTagIn(name)) && !holdings.claims.has(name);
  await each(named(stores, Kind.committed, Kind.aborted).filter(isNew), options, async (name) => {
    const p = await read(stores, name, parseStoredPayment);
    if (!p) return;
    if (name[0] === Kind.committed) holdings.noteSpent(p.deal.ids);
    const ids = claimed(r, name, p).map((h) => h.id);
    holdings.claims.set(name, { outputs: ids, part: keys.interestIn(p, name[0] === Kind.aborted) });
  });
}

/** Settles each deal again that has an output which is neither held nor spent. */
export async function replayReceipts(r: Reconciliation): Promise<void> {
  const { holdings, stores, inquiry, options } = r;
  const [failures, passedOver] = [[] as unknown[], [] as unknown[]];
  for (const [name, claim] of [...holdings.claims]) {
    const isMet = () => claim.outputs.every((id) => holdings.accountsFor(id));
    try {
      const p = !isMet() && (await read(stores, name, parseStoredPayment));
      if (p && name[0] === Kind.committed) await holdings.admit(inquiry, claimed(r, name, p), options);
      else if (p) await catchUp(r, Inquiry.forSync(r, options, inquiry.detour), p, options);
      if (isMet()) holdings.finished.set(dealTagIn(name), claim.part);
      holdings.claims.delete(name);
    } catch (error) {
      // Those two say nothing of the other receipts.
      if (error instanceof OutOfReachError || error instanceof RationedError) passedOver.push(error);
      else if (failures.push(error) > MAX_FAILED_READS) break;
    }
  }
  throwAny([...failures, ...passedOver]);
}

/** Settles a deal that may have ended long ago, so that its proceeds may be spent too. It returns whether it is over. */
export async function catchUp(core: Core, inquiry: Inquiry, p: Payment, options: CallOptions): Promise<boolean> {
  const { known } = inquiry;
  const failures: unknown[] = [];
  inquiry.recall(p.deal);
  await inquiry.standing(p.deal, core.keys.ownLegs(p)).catch((error) => failures.push(error));
  if (hasEnded(core, p, known)) {
    await core.holdings.admit(inquiry, proceeds(core, p, known), options);
    await settle(core, p, known, [], options);
  }
  throwAny(failures);
  return isOver(core, p, known);
}
