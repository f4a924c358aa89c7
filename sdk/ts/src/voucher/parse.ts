// Reads untrusted bytes. The first fault in reading order is the one that is thrown.

import { MAX_BUNDLE_STATES } from "../verify/bundle.js";
import { Reader, toHex } from "../verify/bytes.js";
import { type Checkpoint, readCheckpoint } from "../verify/checkpoint.js";
import { InvalidError } from "../verify/errors.js";
import { isUsableOwner } from "../verify/owner.js";
import { accountIn } from "./account.js";
import { Deal, SIDES } from "./deal.js";
import { GUARDED_VERSION, guardSource, type Magic, MESSAGES, saleId, VERSION } from "./encode.js";
import { causedBy, demand } from "./errors.js";
import { after, type History, hasRoom, LONG_HISTORY, newHistory, sourceOf } from "./history.js";
import { type Bill, coverGoods, goodsOf, type Payment, plan } from "./payment.js";
import {
  checkValue,
  decodeOwner,
  decodeText,
  MAX_AMOUNT,
  MAX_HISTORY,
  MAX_LEGS,
  MAX_SIZE,
  NONCE_BYTES,
  type Value,
} from "./terms.js";

/**
 * Bounds an export, as each bundle costs a reader a certificate's signatures. Four full
 * ones are enough for any history, but a token's limits can leave each with a single state.
 */
export const maxBundles = ({ cost, steps }: History) =>
  Math.min(Math.max(MAX_HISTORY / MAX_BUNDLE_STATES, cost + steps.length), 255);

/** What an invoice asks for. Show its price and goods before you sign it. */
export interface Invoice {
  /** The sale's ID. */
  readonly sale: string;
  /** What the payer gives. */
  readonly price: Value;
  /** What the payer gets, in a swap. Check it with `sameValue`. */
  readonly goods: Value | undefined;
  readonly lastRound: number;
  /** The account with the issuer that it is to, unless it is to a wallet. */
  readonly account: string | undefined;
}

/** Runs a parser of the SDK's own, whose faults are InvalidErrors. */
export function parsing<T>(parse: () => T): T {
  try {
    return parse();
  } catch (error) {
    throw error instanceof InvalidError ? causedBy("malformed", error) : error;
  }
}

export const magicOf = (data: Uint8Array) => String.fromCharCode(...data.subarray(0, 3));

export function message<T>(data: Uint8Array, magic: Magic, read: (r: Reader, version: number) => T): T {
  const notOne = `${MESSAGES[magic]} is binary, in a Uint8Array, and starts with "${magic}"`;
  demand(ArrayBuffer.isView(data), "malformed", notOne);
  demand(data.length <= MAX_SIZE, "too_large", `${data.length} bytes, and the limit is ${MAX_SIZE}`);
  const [found, name] = Object.entries(MESSAGES).find(([letters]) => letters === magicOf(data)) ?? [];
  demand(found === magic, "malformed", found ? `this is ${name}, not ${MESSAGES[magic]}` : notOne);
  return parsing(() =>
    Reader.whole(data.subarray(magic.length), "message", (r) => {
      const [version, newest] = [r.number(1), magic === "KSP" ? GUARDED_VERSION : VERSION];
      const known = version >= VERSION && version <= newest;
      demand(known, "malformed", `format version ${version}, and this program reads up to version ${newest}`);
      return read(r, version);
    }),
  );
}

export const readNonce = (r: Reader) => toHex(r.bytes(NONCE_BYTES));
const readOwner = (r: Reader) => decodeOwner(r.bytes(33));
export const readSignature = (r: Reader) => toHex(r.bytes(64));

function readList<T>(r: Reader, what: string, limit: number, read: (r: Reader) => T): T[] {
  const count = r.number(1);
  demand(count <= limit, "too_large", `${count} ${what}, and the limit is ${limit}`);
  return r.list(count, () => read(r));
}

function readLastRound(r: Reader): number {
  const round = r.number(8);
  demand(round > 0, "malformed", "0 cannot be a last round"); // a spend reads it as no limit
  return round;
}

export function readValue(r: Reader, issuer = readOwner(r)): Value {
  const [lapses, text, amount] = [Number(r.uint64()), r.bytes(r.number(1)), Number(r.uint64())];
  // Bytes that are not UTF-8 are refused as that many control characters would be.
  return checkValue({ issuer, lapses, text: decodeText(text) ?? "\0".repeat(text.length), amount });
}

function readDeal(r: Reader): Deal {
  const parties = { nonce: readNonce(r), lastRound: readLastRound(r), payee: readOwner(r), payer: readOwner(r) };
  const legs = readList(r, "legs", MAX_LEGS + 1, () => ({ id: r.hash(), share: r.uint64() }));
  const deal = new Deal(parties, legs);
  demand(deal.vouchers <= MAX_LEGS, "too_large", `a deal has over ${MAX_LEGS} vouchers`);
  demand(!deal.repeats, "malformed", "a deal lists a voucher twice");
  return deal;
}

function readHistory(r: Reader): History {
  const value = readValue(r);
  const first = { value, serial: readNonce(r), owner: readOwner(r), nonce: readNonce(r), origin: r.hash() };
  let history = newHistory(first, readSignature(r));
  for (let i = 1, count = r.number(1); i <= count; i++) {
    demand(hasRoom(history), "too_large", LONG_HISTORY);
    const [deal, side] = [readDeal(r), SIDES[r.number(1)]];
    const next: History | undefined = side && after(history, deal, side);
    demand(next, "malformed", `deal ${i} of a history has no such output`);
    history = next;
  }
  return history;
}

function readBill(r: Reader, stored = false): Bill {
  const asked = { nonce: readNonce(r), lastRound: readLastRound(r), payee: readOwner(r), price: readValue(r) };
  const goods = r.uint64();
  demand(stored || goods <= MAX_AMOUNT, "malformed", `its goods are over ${MAX_AMOUNT}`);
  const offered = readList(r, "vouchers", MAX_LEGS / 2, readHistory);
  demand(goods === 0n || offered.length > 0, "malformed", "it promises goods, and offers no voucher");
  return { ...asked, goods, offered };
}

export function parseVoucher(data: Uint8Array): { history: History; bundles: Uint8Array[] } {
  return message(data, "KSV", (r) => {
    const history = readHistory(r);
    return { history, bundles: readList(r, "bundles", maxBundles(history), () => r.bytes(r.number(4))) };
  });
}

/** The checkpoint shows a payer with no signal that the last round is near. An old one only brings that nearer. */
export function openInvoice(data: Uint8Array): { bill: Bill; checkpoint: Checkpoint } {
  return message(data, "KSI", (r) => {
    const bill = readBill(r);
    demand(
      isUsableOwner(bill.payee) || (accountIn(bill.payee) && bill.offered.length === 0),
      "malformed",
      "the payee is neither a real key nor the account of a plain sale, so a payment would be lost",
    );
    coverGoods(bill);
    return { bill, checkpoint: readCheckpoint(r) };
  });
}

/** Reads a sale's `invoice`. `Wallet.sign` checks the vouchers that it offers. */
export function parseInvoice(data: Uint8Array): Invoice {
  const { bill } = openInvoice(data);
  return { ...summarize(bill), account: accountIn(bill.payee) };
}

export function summarize(bill: Bill): Omit<Invoice, "account"> {
  return { sale: saleId(bill), price: bill.price, goods: goodsOf(bill), lastRound: bill.lastRound };
}

export const parsePayment = (data: Uint8Array) => readPayment(data, false);

/** For the wallet's own records. Earlier releases, in Go, signed for goods over MAX_AMOUNT, and those deals must settle. */
export const parseStoredPayment = (data: Uint8Array) => readPayment(data, true);

function readPayment(data: Uint8Array, stored: boolean): Payment {
  const { bill, payer, paid, guard, signed } = message(data, "KSP", (r, version) => {
    const [bill, payer] = [readBill(r, stored), readOwner(r)];
    const paid = readList(r, "vouchers", MAX_LEGS - bill.offered.length, readHistory);
    const guard =
      version === GUARDED_VERSION
        ? { owner: readOwner(r), source: guardSource(bill), signature: readSignature(r) }
        : undefined;
    const signed = paid.map((h) => ({ owner: h.owner, source: sourceOf(h), signature: readSignature(r) }));
    return { bill, payer, paid, guard, signed: signed.concat(guard ?? []) };
  });
  const deal = plan(bill, payer, paid, guard);
  return { bill, paid, deal, spends: signed.map((s) => ({ ...s, payload: deal.payload, lastRound: bill.lastRound })) };
}

/** The record of one call of `issue`. */
export interface Batch {
  readonly value: Value;
  readonly serials: readonly string[];
}

export function parseBatch(data: Uint8Array): Batch {
  return Reader.whole(data, "record", (r) => ({
    value: readValue(r),
    serials: r.list(r.left / NONCE_BYTES, () => readNonce(r)),
  }));
}

/** The record of a batch of links. Each serial is its ID, and then the link's number in four bytes. */
export function parseLinkBatch(data: Uint8Array): { value: Value; id: string; count: number } {
  return Reader.whole(data, "record", (r) => ({
    value: readValue(r),
    id: toHex(r.bytes(NONCE_BYTES - 4)),
    count: r.number(4),
  }));
}
