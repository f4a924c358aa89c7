// A receipt has all that it takes to rebuild its deal's outputs. So a wallet reads each one once, and makes sure that
// every output of its own is held or spent. That seldom takes a lookup, since later receipts show what was spent.

import type { CallOptions } from "../client/options.js";
import type { Core, Reconciliation } from "./core.js";
import { Inquiry } from "./inquiry.js";
import { parseStoredPayment } from "./parse.js";
import type { Payment } from "./payment.js";
import { dealTagIn, each, Kind } from "./records.js";
import { isOver, outputs, proceeds, settle } from "./settle.js";
import { MAX_FAILED_READS, named, read, throwAny } from "./shelf.js";

/** Reads the receipts that are new to the wallet. A paid one was written on a proof that its inputs are spent. */
export async function readReceipts(r: Reconciliation): Promise<void> {
  const { holdings, keys, stores, options } = r;
  const isNew = (name: string) => !holdings.finished.has(dealTagIn(name)) && !holdings.claims.has(name);
  await each(named(stores, Kind.committed, Kind.aborted).filter(isNew), options, async (name) => {
    const p = await read(stores, name, parseStoredPayment);
    if (!p) return;
    const paid = name[0] === Kind.committed;
    if (paid) holdings.noteSpent(p.deal.ids);
    const ids = outputs(r, p, (_, side) => paid !== (side === "refund")).map((h) => h.id);
    holdings.claims.set(name, { outputs: ids, roles: keys.rolesIn(p) });
  });
}

/** Settles each deal again that has an output which is neither held nor spent. */
export async function replayReceipts(r: Reconciliation): Promise<void> {
  const { holdings, stores, options } = r;
  const failures: unknown[] = [];
  for (const [name, claim] of [...holdings.claims]) {
    try {
      if (claim.outputs.every((id) => holdings.accountsFor(id))) {
        holdings.finished.set(dealTagIn(name), claim.roles);
      } else {
        const p = await read(stores, name, parseStoredPayment);
        if (p) await catchUp(r, p, options);
      }
      holdings.claims.delete(name);
    } catch (error) {
      if (failures.push(error) > MAX_FAILED_READS) break;
    }
  }
  throwAny(failures);
}

/** Settles a deal that may have ended long ago, so that its proceeds may be spent too. It returns whether it is over. */
export async function catchUp(core: Core, p: Payment, options: CallOptions): Promise<boolean> {
  const inquiry = new Inquiry(core, options);
  await inquiry.standing(p.deal, core.keys.ownLegs(p));
  if (!isOver(core, p, inquiry.known)) return false;
  await core.holdings.admit(inquiry, proceeds(core, p, inquiry.known), options);
  await settle(core, p, inquiry.known, [], options);
  return true;
}
