// A redemption is a payment to an owner that is no key: a zero byte, and the name
// of an account. Nobody can spend that, and nobody else can claim the report as theirs.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { CallOptions } from "../client/options.js";
import { type Hash, join, toHex } from "../verify/bytes.js";
import { type Core, latest } from "./core.js";
import { Facts } from "./deal.js";
import { encodePayment } from "./encode.js";
import { ABORTED, demand, UNDECIDED, VoucherError } from "./errors.js";
import { hasRoom } from "./history.js";
import { worth } from "./holdings.js";
import { newNonce } from "./keys.js";
import { parseBatch, parsePayment } from "./parse.js";
import type { Payer } from "./pay.js";
import { cover, INVOICE_ROUNDS } from "./payment.js";
import { Kind, ofKind } from "./records.js";
import { drive } from "./settle.js";
import { amountOf, checkIssuer, checkValue, decodeText, isPlain, MAX_LEGS, sameTerms, type Terms } from "./terms.js";

/** An issuer's account of the vouchers on some terms. */
export interface Tally {
  /** By account. A sum of amounts may be more than a number can hold. */
  readonly redeemed: Map<string, bigint>;
  /** What is left of each voucher, if anything, by serial, whoever holds it. */
  readonly unredeemed: Map<string, number>;
  /** The reports that were not counted, by their place in the list. */
  readonly refused: Map<number, VoucherError>;
}

export function accountIn(payee: string): string | undefined {
  const name = /^00.{64}$/.test(payee) && decodeText(join(payee.slice(2)))?.replace(/\0+$/, "");
  return name && isPlain(name) ? name : undefined;
}

export async function redeem(core: Core, payer: Payer, terms: Terms, account: string, options: CallOptions) {
  const payee = `00${toHex(utf8ToBytes(account)).padEnd(64, "0")}`;
  demand(accountIn(payee) === account, "malformed", "an account is 1 to 32 bytes of text");
  const reports: Uint8Array<ArrayBuffer>[] = [];
  for (;;) {
    const free = core.holdings.free(terms);
    // If only long histories are left, paying them fails, and says why.
    const amount = worth(free.filter(hasRoom).slice(-MAX_LEGS)) || worth(free);
    if (amount === 0) return reports;
    const price = checkValue(amountOf(terms, amount));
    const lastRound = (await latest(core, options)).header.round + INVOICE_ROUNDS;
    const p = await payer.answer({ nonce: newNonce(), lastRound, payee, price, goods: 0, offered: [] }, options);
    await drive(core, p, p.spends, options);
    reports.push(encodePayment(p));
  }
}

export async function tally(core: Core, terms: Terms, reports: readonly Uint8Array[], options: CallOptions) {
  const { keys, records } = core;
  checkIssuer(terms, keys.issuer);
  const { redeemed, unredeemed, refused }: Tally = { redeemed: new Map(), unredeemed: new Map(), refused: new Map() };
  const batches = await records.load(ofKind(await records.list(options), Kind.issued), options);
  for (const { value, serials } of batches.map(parseBatch)) {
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
      if (!(error instanceof VoucherError)) throw error; // the report could not be checked, and may be true
      refused.set(i, error);
    }
  }
  return { redeemed, unredeemed, refused };
}

async function checkReport({ prover }: Core, terms: Terms, report: Uint8Array, options: CallOptions) {
  const p = parsePayment(report);
  const account = accountIn(p.bill.payee);
  const plain = p.bill.offered.length === 0 && sameTerms(p.bill.price, terms);
  demand(account && plain, "foreign", "it is not a redemption on these terms");
  await prover.checkPayment(p, p.paid, options);
  const decision = p.deal.decide(await prover.prove(new Facts(), p.deal.ids, options));
  demand(decision, "unsettled", UNDECIDED);
  demand(decision === "committed", "aborted", ABORTED);
  return { ...p, account };
}
