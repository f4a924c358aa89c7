import { fromHex } from "../src/index.js";
import type { Store } from "../src/voucher/index.js";
import { read } from "./vectors.js";

type Cases = { name: string; data: string; error?: string; shows?: object }[];

export const voucherVectors: Record<"vouchers" | "invoices" | "payments", Cases> & {
  network: object;
  issuer: string;
  wallet: Record<"seed" | "issuer" | "nonce" | "owner" | "account", string> & { records: Record<string, string> };
} = JSON.parse(read("vouchers"));

/** One wallet's store. */
export class MemoryStore implements Store {
  readonly records: Map<string, Uint8Array>;
  /** It burns down by one before each write and one after. From zero on, every write fails. */
  fuse = Infinity;

  constructor(records: Iterable<[string, Uint8Array]> = []) {
    this.records = new Map(records);
  }

  static ofVectors(): MemoryStore {
    return new MemoryStore(Object.entries(voucherVectors.wallet.records).map(([name, hex]) => [name, fromHex(hex)]));
  }

  async put(_account: string, name: string, data: Uint8Array) {
    this.#write(() => this.records.set(name, data));
  }

  async get(_account: string, name: string) {
    return this.records.get(name);
  }

  async list() {
    return [...this.records.keys()];
  }

  async delete(_account: string, name: string) {
    this.#write(() => this.records.delete(name));
  }

  #write(change: () => void): void {
    if (--this.fuse > 0) change();
    if (--this.fuse <= 0) throw new Error("the power is off");
  }
}
