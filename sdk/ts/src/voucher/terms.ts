import { utf8ToBytes } from "@noble/hashes/utils.js";
import { fromHex, HASH_BYTES, type Hash, hashOf, integer, join, toHex } from "../verify/bytes.js";
import { isUsableOwner } from "../verify/owner.js";
import { demand, VoucherError } from "./errors.js";

/** Bytes of a voucher's text, so that a restated voucher fits 300. */
export const MAX_TEXT = 80;
export const MAX_AMOUNT = Number.MAX_SAFE_INTEGER;
/** Vouchers in one deal, of which an offer may take half. */
export const MAX_LEGS = 32;
/** Spends of vouchers that one history rests on, which bounds the cost of checking it. */
export const MAX_HISTORY = 256;
/** Bytes of any message. */
export const MAX_SIZE = 2 << 20;
export const NONCE_BYTES = 16;
/** The end of the year 9999. A date given in milliseconds by mistake is above it. */
const LAST_DATE = 253402300799;

/** What kind of voucher one is. Vouchers pay for each other only if their terms are equal. */
export interface Terms {
  /** A public key, as hex. */
  readonly issuer: string;
  /** Such as "EUR cents", a seat, or the address and hash of a longer text. */
  readonly text: string;
  /** The Unix second from which nobody takes or credits it, or 0 for never. */
  readonly lapses: number;
}

/** An amount of one kind of voucher. */
export interface Value extends Terms {
  readonly amount: number;
}

/** A voucher between two deals. */
export interface VoucherState {
  readonly value: Value;
  readonly serial: string;
  readonly owner: string;
  /** Of the owner's key, so that a seed and a voucher are enough to spend it. */
  readonly nonce: string;
  /** Which output of which deal it is, or zeros as issued. */
  readonly origin: Hash;
}

export function amountOf({ issuer, text, lapses }: Terms, amount: number): Value {
  return { issuer, text, lapses, amount };
}

const plainHex = (key: string) => toHex(fromHex(key, "the issuer"));

export function sameTerms(a: Terms, b: Terms): boolean {
  return a.text === b.text && a.lapses === b.lapses && sameKey(a.issuer, b.issuer);
}

const sameKey = (a: string, b: string) => a === b || plainHex(a) === plainHex(b);

/** Compares the issuers too: anyone can issue a voucher with any text. */
export function sameValue(a: Value | undefined, b: Value): boolean {
  return a !== undefined && a.amount === b.amount && sameTerms(a, b);
}

export const isPlain = (text: unknown) => typeof text === "string" && !/[\p{Cc}\p{Cs}]/u.test(text);

/** Reads UTF-8 strictly, and keeps a byte order mark. React Native's TextDecoders cannot all do that. */
export function decodeText(bytes: Uint8Array): string | undefined {
  try {
    return decodeURIComponent(toHex(bytes).replace(/../g, "%$&"));
  } catch {
    return undefined;
  }
}

/** Returns a copy that nobody can change, if the format can hold the value. */
export function checkValue({ issuer, text, lapses, amount }: Value): Value {
  const length = typeof text === "string" ? utf8ToBytes(text).length : 0;
  demand(length <= MAX_TEXT, "too_large", `a text of ${length} bytes, and the limit is ${MAX_TEXT}`);
  demand(isPlain(text), "malformed", "the text must be UTF-8 with no control characters");
  demand(Number.isSafeInteger(amount) && amount > 0, "malformed", `an amount is a whole number, 1 to ${MAX_AMOUNT}`);
  const isDate = Number.isInteger(lapses) && lapses >= 0 && lapses <= LAST_DATE;
  demand(isDate, "malformed", "the date of lapse must be 0, or whole Unix seconds before the year 10000");
  demand(isUsableOwner(issuer), "malformed", "the issuer is not a real key");
  return Object.freeze({ issuer: plainHex(issuer), text, lapses, amount });
}

export function lapsed({ text, lapses }: Terms, detail = ""): VoucherError {
  return new VoucherError("lapsed", `"${text}" ended at ${new Date(lapses * 1000).toISOString()}${detail}`);
}

/**
 * Throws if some terms have lapsed by a round's date, and not by the device's clock. The issuer
 * goes by the date of the payment's round, which is never before an earlier round's.
 */
export function checkAhead(terms: Terms, dateMs: number): void {
  const lapseMs = terms.lapses * 1000;
  if (Date.now() >= lapseMs || dateMs < lapseMs) return;
  const date = new Date(Math.min(dateMs, LAST_DATE * 1000)).toISOString();
  throw lapsed(terms, ` by the network's date, ${date}, which is ahead of this device's clock`);
}

export function checkLapse(terms: Terms, atMs = Date.now()): void {
  if (terms.lapses !== 0 && atMs >= terms.lapses * 1000) throw lapsed(terms);
}

export function checkTradable(given: Value): Value {
  const value = checkValue(given);
  checkLapse(value);
  return value;
}

export function checkIssuer({ issuer }: Terms, wanted: string): void {
  demand(sameKey(issuer, wanted), "foreign", `the issuer is ${issuer}, not ${wanted}`);
}

/** Any 33 bytes can own a voucher. As in a spend, an Ed25519 key's hex leaves out the 1 that starts them. */
export function encodeOwner(owner: string): Uint8Array {
  return join(owner.length === 2 * HASH_BYTES ? "01" : "", owner);
}

export function decodeOwner(bytes: Uint8Array): string {
  return toHex(bytes[0] === 1 ? bytes.subarray(1) : bytes);
}

export function encodeValue(v: Value): Uint8Array {
  const text = utf8ToBytes(v.text);
  return join(encodeOwner(v.issuer), integer(v.lapses, 8), integer(text.length, 1), text, integer(v.amount, 8));
}

export function encodeState(s: VoucherState): Uint8Array {
  return join(encodeValue(s.value), s.serial, encodeOwner(s.owner), s.nonce, s.origin);
}

export function encodeList<T>(items: readonly T[], encode: (item: T) => Uint8Array): Uint8Array {
  return join(integer(items.length, 1), ...items.map(encode));
}

/** What starts everything that is hashed, signed or derived for one purpose. */
export const domain = (purpose: string) => utf8ToBytes(`keelstone/voucher/${purpose}1`);

export function hashFor(purpose: string, ...parts: (Uint8Array | Hash)[]): Hash {
  return hashOf(join(domain(purpose), ...parts));
}
