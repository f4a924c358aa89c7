import { utf8ToBytes } from "@noble/hashes/utils.js";
import { integer, join } from "../verify/bytes.js";
import { type Checkpoint, encodeCheckpoint } from "../verify/checkpoint.js";
import { SIDES } from "./deal.js";
import type { History } from "./history.js";
import type { Bill, Payment } from "./payment.js";
import { encodeList, encodeOwner, encodeState, encodeValue, hashFor } from "./terms.js";

/** Each message starts with three letters and the version. */
export const MESSAGES = {
  KSV: "a voucher",
  KSI: "an invoice",
  KSP: "a payment",
  KSL: "a link",
  KSR: "a request for a pass",
  KSA: "a pass",
} as const;
export type Magic = keyof typeof MESSAGES;
export const VERSION = 1;
/** Of a payment that has a guard. */
export const GUARDED_VERSION = 2;

const begin = (magic: Magic, version = VERSION) => join(utf8ToBytes(magic), integer(version, 1));

function encodeHistory({ first, signature, steps }: History): Uint8Array {
  const deals = encodeList(steps, ({ deal, side }) => join(deal.bytes, integer(SIDES.indexOf(side), 1)));
  return join(encodeState(first), signature, deals);
}

export function encodeBill({ nonce, lastRound, payee, price, goods, offered }: Bill): Uint8Array {
  const vouchers = encodeList(offered, encodeHistory);
  return join(nonce, integer(lastRound, 8), encodeOwner(payee), encodeValue(price), integer(goods, 8), vouchers);
}

/** It covers the whole bill, or a payer could pay a cheaper one of its own making, and get a receipt for the sale. */
export const saleId = (bill: Bill) => hashFor("sale", encodeBill(bill)).slice(0, 32);

export const guardSource = (bill: Bill) => hashFor("guard", encodeBill(bill));

export function encodeVoucher(h: History, bundles: readonly Uint8Array[] = []): Uint8Array<ArrayBuffer> {
  const proofs = encodeList(bundles, (bundle) => join(integer(bundle.length, 4), bundle));
  return join(begin("KSV"), encodeHistory(h), proofs);
}

export function encodeInvoice(bill: Bill, checkpoint: Checkpoint): Uint8Array<ArrayBuffer> {
  return join(begin("KSI"), encodeBill(bill), encodeCheckpoint(checkpoint));
}

export function encodePayment({ bill, deal, paid, spends }: Payment): Uint8Array<ArrayBuffer> {
  const body = join(encodeBill(bill), encodeOwner(deal.parties.payer), encodeList(paid, encodeHistory));
  const [guard, signatures] = [spends[paid.length], spends.slice(0, paid.length).map((spend) => spend.signature)];
  if (!guard) return join(begin("KSP"), body, ...signatures);
  return join(begin("KSP", GUARDED_VERSION), body, encodeOwner(guard.owner), guard.signature, ...signatures);
}
