import { gcm } from "@noble/ciphers/aes.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { CallOptions } from "../client/options.js";
import { mapPooled } from "../pool.js";
import { type Hash, toHex } from "../verify/bytes.js";
import { encodeBill } from "./encode.js";
import type { Keys } from "./keys.js";
import type { Bill, Payment } from "./payment.js";
import type { Store } from "./store.js";

/** The first letter of a record's name. */
export const Kind = {
  held: "v", // a voucher
  open: "o", // a payment whose deal is not settled: the outbox
  committed: "p", // a payment whose deal committed
  aborted: "a",
  issued: "i", // a value, and the serials that were issued with it
} as const;
export type Kind = (typeof Kind)[keyof typeof Kind];

const TAG_DIGITS = 32;
/** Made at once, so that a payment with many vouchers waits for few round trips. */
const STORE_CALLS = 16;

export function each<T, R>(items: readonly T[], { signal }: CallOptions, work: (item: T) => Promise<R>): Promise<R[]> {
  return mapPooled(items, STORE_CALLS, work, signal);
}

export const billTagIn = (paymentName: string) => paymentName.slice(1, 1 + TAG_DIGITS);

export const ofKind = (names: readonly string[], ...kinds: Kind[]) =>
  names.filter((name) => kinds.some((kind) => name.startsWith(kind)));

/**
 * A wallet's account in a Store, which sees neither the records' contents nor any state ID.
 *
 * A name follows from the contents, and two records of one name mean the same. So the
 * copies of a wallet can share an account with no lock, and never overwrite each other's work.
 */
export class Records {
  readonly #keys: Keys;
  readonly #store: Store;
  readonly #account: string;
  readonly #secret: Uint8Array;

  constructor(keys: Keys, store: Store) {
    this.#keys = keys;
    this.#store = store;
    this.#account = toHex(keys.derive("account"));
    this.#secret = keys.derive("records");
  }

  tag(data: Uint8Array | Hash): string {
    return toHex(this.#keys.derive("name", data)).slice(0, TAG_DIGITS);
  }

  voucherName(id: Hash): string {
    return Kind.held + this.tag(id);
  }

  billTag(bill: Bill): string {
    return this.tag(encodeBill(bill));
  }

  /** It starts with the bill's tag, so that the names alone say whether an invoice was paid. */
  paymentName(kind: Kind, { bill, deal }: Payment): string {
    return kind + this.billTag(bill) + this.tag(deal.payload);
  }

  async list({ signal }: CallOptions): Promise<string[]> {
    return (await this.#store.list(this.#account, signal)).filter((name) => /^[a-z0-9]{1,80}$/.test(name));
  }

  async get(name: string, { signal }: CallOptions): Promise<Uint8Array | undefined> {
    const sealed = await this.#store.get(this.#account, name, signal);
    try {
      return sealed ? this.#cipher(name).decrypt(sealed) : undefined;
    } catch (cause) {
      throw new Error(`the record ${name} is damaged`, { cause });
    }
  }

  /** It leaves out the records that are gone, as a copy of the wallet may just have deleted some. */
  async load(names: readonly string[], options: CallOptions): Promise<Uint8Array[]> {
    return (await each(names, options, (name) => this.get(name, options))).filter((data) => data !== undefined);
  }

  put(name: string, data: Uint8Array, { signal }: CallOptions): Promise<void> {
    return this.#store.put(this.#account, name, this.#cipher(name).encrypt(data), signal);
  }

  async delete(names: readonly string[], options: CallOptions): Promise<void> {
    await each(names, options, (name) => this.#store.delete(this.#account, name, options.signal));
  }

  /** Gives another store the records of some kinds that it lacks. It returns their names, and those that were gone. */
  async copyTo(other: Records, kinds: Kind[], options: CallOptions): Promise<{ names: string[]; gone: string[] }> {
    const [here, there] = [await this.list(options), new Set(await other.list(options))];
    const names = ofKind(here, ...kinds).filter((name) => !there.has(name));
    const gone = await each(names, options, async (name) => {
      const data = await this.get(name, options);
      if (data) await other.put(name, data, options);
      return data ? [] : [name];
    });
    return { names, gone: gone.flat() };
  }

  #cipher(name: string) {
    return managedNonce(gcm)(this.#secret, utf8ToBytes(name));
  }
}
