import { gcm } from "@noble/ciphers/aes.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { CallOptions } from "../client/options.js";
import { messageOf } from "../client/result.js";
import { mapPooled } from "../pool.js";
import { throwIfAborted } from "../stop.js";
import { until } from "../time.js";
import { type Hash, toHex, ZERO_HASH } from "../verify/bytes.js";
import { encodeBill } from "./encode.js";
import { VoucherError } from "./errors.js";
import type { History } from "./history.js";
import type { Keys, Roles } from "./keys.js";
import type { Bill, Payment } from "./payment.js";
import type { Store } from "./store.js";

/** The first letter of a record's name. */
export const Kind = {
  held: "v", // a voucher
  unsure: "u", // before a voucher's name: it has left the store, and may be spent
  open: "o", // a payment whose deal is not settled: the outbox
  committed: "p", // a payment whose deal committed
  aborted: "a",
  issued: "i", // a value, and the serials that were issued with it
  links: "l", // a batch of links
  pack: "f", // many markers of forgotten receipts
  signed: "s", // before a bill's tag, that a device has signed a payment of it. Go devices list the store only then
  done: "d", // before a receipt's name, that it is forgotten; before a batch's, that all its vouchers were made
} as const;
export type Kind = (typeof Kind)[keyof typeof Kind];

const TAG_DIGITS = 32;
/** Made at once, so that a payment with many vouchers waits for few round trips. */
export const STORE_CALLS = 16;

export function each<T, R>(items: readonly T[], { signal }: CallOptions, work: (item: T) => Promise<R>): Promise<R[]> {
  return mapPooled(items, STORE_CALLS, work, signal);
}

/** Ends by its signal even if the store does not. A write may then land later, as after any failure. */
async function call<T>(signal: AbortSignal | undefined, ask: () => Promise<T>): Promise<T> {
  throwIfAborted(signal);
  return until(signal, ask());
}

/** The last letter of an open record's name. Earlier releases wrote one record for both, with no such letter. */
const [PAYER, PAYEE] = ["r", "e"];

const part = (name: string, place: number) => name.slice(1 + place * TAG_DIGITS, 1 + (place + 1) * TAG_DIGITS);

/** The state's tag in a voucher's name, or the bill's in a payment's. */
export const tagIn = (name: string) => part(name, 0);
export const dealTagIn = (name: string) => part(name, 1);
export const isPayees = (open: string) => part(open, 2) === PAYEE;

export const mayDelete = ({ payer, payee }: Roles, open: string) =>
  (payer && !isPayees(open)) || (payee && part(open, 2) !== PAYER);

/** The two names that the receipt of an open record can have. */
export const receiptsOf = (open: string) =>
  [Kind.committed, Kind.aborted].map((kind) => kind + tagIn(open) + dealTagIn(open));

/** The name of the receipt that a record is, or marks as forgotten. */
export const receiptIn = (name: string) => /^d?([pa].*)/.exec(name)?.[1];

/** Whether a record's name is all that it has to say. */
export const isMarker = (name: string) => name[0] === Kind.done || name[0] === Kind.signed;

/** The voucher's name in that of a held or an unsure record. */
export const voucherIn = (name: string) => name.replace(/^u/, "");

/** Compares two names of one voucher, by the histories that they stand for. */
export const isShorter = (name: string, than: string) =>
  name.length > than.length || (name.length === than.length && name < than);

/**
 * A wallet's account in a Store, which sees neither the records' contents nor any state ID.
 *
 * A name follows from the contents, and two records of one name mean the same. So the
 * copies of a wallet can share an account with no lock, and never overwrite each other's work.
 */
export class Records {
  /** The markers in each full pack, by its name. */
  readonly fullPacks: Map<string, string[]>;
  readonly #keys: Keys;
  readonly #store: Store;
  readonly #account: string;
  readonly #secret: Uint8Array;

  constructor(keys: Keys, store: Store, fullPacks = new Map<string, string[]>()) {
    this.fullPacks = fullPacks;
    this.#keys = keys;
    this.#store = store;
    this.#account = toHex(keys.derive("account"));
    this.#secret = keys.derive("records");
  }

  /** The same account in another store. */
  in(store: Store): Records {
    return new Records(this.#keys, store, this.fullPacks);
  }

  tag(data: Uint8Array | Hash): string {
    return toHex(this.#keys.derive("name", data)).slice(0, TAG_DIGITS);
  }

  /** It ends with the length of a history that starts at a restatement, as one state can have several of those. */
  voucherName({ id, first, cost }: History): string {
    return Kind.held + this.tag(id) + (first.origin === ZERO_HASH ? "" : String(cost).padStart(3, "0"));
  }

  billTag(bill: Bill): string {
    return this.tag(encodeBill(bill));
  }

  /** It starts with the bill's tag, so that the names alone say whether an invoice was paid. */
  paymentName(kind: Kind, { bill, deal }: Payment): string {
    return kind + this.billTag(bill) + this.tag(deal.payload);
  }

  /** The wallet's open record of a payment. A copy with neither party's key has it from the payer. */
  openName(p: Payment): string {
    return this.paymentName(Kind.open, p) + (this.#keys.isPayee(p.bill) ? PAYEE : PAYER);
  }

  async list({ signal }: CallOptions): Promise<string[]> {
    const names = await call(signal, () => this.#store.list(this.#account, signal));
    return names.filter((name) => /^[a-z0-9]{1,80}$/.test(name));
  }

  async get(name: string, { signal }: CallOptions): Promise<Uint8Array | undefined> {
    const sealed = await call(signal, () => this.#store.get(this.#account, name, signal));
    try {
      return sealed ? this.#cipher(name).decrypt(sealed) : undefined;
    } catch (cause) {
      throw new VoucherError("damaged", "it does not decrypt", { cause });
    }
  }

  /** Writes the marker of a receipt or a batch. */
  markDone(name: string, options: CallOptions): Promise<void> {
    return this.put(Kind.done + name, Uint8Array.of(1), options);
  }

  put(name: string, data: Uint8Array, { signal }: CallOptions): Promise<void> {
    return call(signal, () => this.#store.put(this.#account, name, this.#cipher(name).encrypt(data), signal));
  }

  async delete(names: readonly string[], { signal }: CallOptions): Promise<void> {
    await each(names, { signal }, (name) => call(signal, () => this.#store.delete(this.#account, name, signal)));
  }

  #cipher(name: string) {
    return managedNonce(gcm)(this.#secret, utf8ToBytes(name));
  }
}

/** Tells a store that is down from one that cannot read a few records. */
export const MAX_FAILED_READS = 2 * STORE_CALLS;

export const damageTo = (name: string, cause: unknown) =>
  new VoucherError("damaged", `the record ${name}: ${messageOf(cause)}`, { cause });
