import type { CallOptions } from "../client/options.js";
import type { Hash } from "../verify/bytes.js";
import { type Core, latest } from "./core.js";
import { ABORTED, demand, UNDECIDED, unsettled, VoucherError } from "./errors.js";
import { Inquiry } from "./inquiry.js";
import { parseBatch, parsePayment } from "./parse.js";
import { cover } from "./payment.js";
import { checkPayment } from "./prover.js";
import { Kind } from "./records.js";
import { accountIn } from "./redeem.js";
import { load, named, throwAny } from "./shelf.js";
import { checkIssuer, sameTerms, type Terms } from "./terms.js";

/** An issuer's account of the vouchers on some terms. */
export interface Tally {
  /** By account. A sum of amounts may be more than a number can hold. */
  readonly redeemed: Map<string, bigint>;
  /** What is left of each voucher, if anything, by serial, whoever holds it. */
  readonly unredeemed: Map<string, number>;
  /** The reports that were not counted, by their place in the list. Give an "unsettled" one again. */
  readonly refused: Map<number, VoucherError>;
}

export async function tally(core: Core, terms: Terms, reports: readonly Uint8Array[], options: CallOptions) {
  const { keys, holdings } = core;
  checkIssuer(terms, keys.issuer);
  const { redeemed, unredeemed, refused }: Tally = { redeemed: new Map(), unredeemed: new Map(), refused: new Map() };
  const own = await holdings.look(options);
  const batches = await load([own], named([own], Kind.issued), parseBatch, options);
  throwAny(await own.problems());
  for (const { value, serials } of batches.values()) {
    if (sameTerms(value, terms)) for (const serial of serials) unredeemed.set(serial, value.amount);
  }
  const counted = new Set<Hash>();
  for (const [i, report] of reports.entries()) {
    try {
      const { account, bill, deal, paid } = await checkReport(core, terms, report, options);
      if (counted.has(deal.payload)) continue;
      counted.add(deal.payload);
      redeemed.set(account, (redeemed.get(account) ?? 0n) + BigInt(bill.price.amount));
      for (const [{ serial }, part] of cover(bill.price, paid)) {
        const left = (unredeemed.get(serial) ?? 0) - part;
        if (left > 0) unredeemed.set(serial, left);
        else unredeemed.delete(serial);
      }
    } catch (error) {
      if (!(error instanceof VoucherError)) throw error;
      if (error.code === "unsettled") await latest(core, options); // it fails alone, unless the network is out of reach
      refused.set(i, error);
    }
  }
  return { redeemed, unredeemed, refused };
}

async function checkReport(core: Core, terms: Terms, report: Uint8Array, options: CallOptions) {
  const p = parsePayment(report);
  const account = accountIn(p.bill.payee);
  const plain = p.bill.offered.length === 0 && sameTerms(p.bill.price, terms);
  demand(account && plain, "foreign", "it is not a redemption on these terms");
  await checkPayment(core, p, p.paid, options);
  const inquiry = new Inquiry(core, options).recall(p.deal);
  await inquiry.allSpent(p.deal.ids).catch(unsettled);
  const decision = p.deal.decide(inquiry.known);
  demand(decision, "unsettled", UNDECIDED);
  demand(decision === "committed", "aborted", ABORTED);
  return { ...p, account };
}
