import type { CallOptions } from "../client/options.js";
import type { Core } from "./core.js";
import { type Invoice, parsePayment, summarize } from "./parse.js";
import { Kind, ofKind } from "./records.js";
import { accountIn } from "./redeem.js";

/** A wallet's record of a deal that has ended. */
export interface Receipt extends Invoice {
  /** This wallet made the invoice. */
  readonly incoming: boolean;
  /** The deal committed. */
  readonly paid: boolean;
  /** The account, if this is a redemption. */
  readonly redeemedFor: string | undefined;
  /** For the `import` of a party that missed or lost it. Of a redemption, it is the report. */
  readonly payment: Uint8Array;
}

const kindOf = (paid: boolean) => (paid ? Kind.committed : Kind.aborted);

export async function receipts({ keys, records }: Core, options: CallOptions): Promise<Receipt[]> {
  const names = (await records.list(options)).sort();
  const found: Receipt[] = [];
  for (const paid of [false, true]) {
    for (const payment of await records.load(ofKind(names, kindOf(paid)), options)) {
      const { bill } = parsePayment(payment);
      const incoming = keys.owns(bill.payee, bill.nonce);
      found.push({ ...summarize(bill), incoming, paid, redeemedFor: accountIn(bill.payee), payment });
    }
  }
  return found.sort((a, b) => a.lastRound - b.lastRound);
}

export async function forget({ records }: Core, old: readonly Receipt[], options: CallOptions): Promise<void> {
  const names = old.map(({ paid, payment }) => records.paymentName(kindOf(paid), parsePayment(payment)));
  await records.delete(names, options);
}
