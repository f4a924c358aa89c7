import type { CallOptions } from "../client/options.js";
import { accountIn } from "./account.js";
import type { Core } from "./core.js";
import { encodePayment } from "./encode.js";
import { isP256 } from "./keys.js";
import { type Invoice, parseStoredPayment, summarize } from "./parse.js";
import type { Bill, Payment } from "./payment.js";
import { dealTagIn, each, Kind, tagIn } from "./records.js";
import { isDamage, load, named, throwAny } from "./shelf.js";

/** A wallet's record of a deal that has ended. */
export interface Receipt extends Omit<Invoice, "account"> {
  /** This wallet made the invoice. */
  readonly incoming: boolean;
  /** The deal committed, and if it paid this till's account, before the lapse. */
  readonly paid: boolean;
  /** The account, if the payment is to one. */
  readonly redeemedFor: string | undefined;
  /** For the `import` of a party that missed or lost it. If it is to an account, it is the report. */
  readonly payment: Uint8Array;
}

/** Whether a bill in this wallet's name offers another's vouchers. The wallet cannot have made it. */
export function isRelabelled({ keys }: Core, bill: Bill): boolean {
  return bill.offered.some((h) => !keys.owns(h.owner, h.nonce)) && keys.isPayee(bill);
}

/**
 * Whether the wallet was the payee in one of its receipts. Either party's key may be
 * in a chip that this device lacks, but a guard always follows from the payer's seed.
 */
function isIncoming({ keys }: Core, p: Payment): boolean {
  const { payer, payee } = keys.rolesIn(p);
  if (payer || payee) return payee;
  const guard = p.spends[p.paid.length];
  if (guard) return guard.owner !== keys.guard(p.bill.nonce).publicKey;
  // A redemption has no guard, nor has an earlier release's payment.
  return isP256(p.bill.payee) && !isP256(p.deal.parties.payer);
}

export async function receipts(core: Core, options: CallOptions): Promise<Receipt[]> {
  const { holdings } = core;
  const own = await holdings.look(options);
  own.demandMarkers();
  const markers = named([own], Kind.done + Kind.committed, Kind.done + Kind.aborted);
  const omit = new Set(markers.map((name) => dealTagIn(name.slice(1))));
  const names = named([own], Kind.committed, Kind.aborted).filter((name) => !omit.has(dealTagIn(name)));
  const payments = await load([own], names, parseStoredPayment, options);
  for (const name of own.unread.keys()) holdings.finished.delete(dealTagIn(name)); // so that `sync` reads it again
  throwAny(await own.problems(isDamage));
  const found: Receipt[] = [];
  for (const [name, p] of payments) {
    const { bill } = p;
    if (omit.has(dealTagIn(name)) || isRelabelled(core, bill)) continue;
    omit.add(dealTagIn(name));
    const [incoming, paid] = [isIncoming(core, p), name[0] === Kind.committed];
    found.push({ ...summarize(bill), incoming, paid, redeemedFor: accountIn(bill.payee), payment: encodePayment(p) });
  }
  return found.sort((a, b) => a.lastRound - b.lastRound);
}

export async function forget({ records, holdings }: Core, old: readonly Receipt[], options: CallOptions) {
  await each(old, options, async ({ paid, payment }) => {
    const name = records.paymentName(paid ? Kind.committed : Kind.aborted, parseStoredPayment(payment));
    const part = holdings.finished.get(dealTagIn(name));
    await records.markDone(name, options);
    if (part && !part.leavesRefunds) await records.delete([name, Kind.signed + tagIn(name)], options);
  });
}
