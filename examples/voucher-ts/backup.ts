import { readFile } from "node:fs/promises";
import { type Hash, type OwnerKey, replaceFile } from "@keelstone/sdk";
import type { Holding, Output, Voucher } from "./voucher.js";

/** Asks for one payment. Its key is used for nothing else, so no other payment can pass for that one. */
export interface Invoice extends Output {
  lastRound: number;
  /** The payee derives the key from this, so a backup from before the invoice can still spend what it brought. */
  nonce: Hash;
}

/** A voucher that has been checked. */
export interface Held {
  voucher: Voucher;
  holding: Holding;
  /** Of the invoice whose key owns it. Change has none. */
  nonce?: Hash;
}

/** A spend for one invoice, which may have been sent. Without outputs it is a surrender. */
export interface Order extends Held {
  invoice: Invoice;
  /** The payee's, and then any change. */
  outputs?: Output[];
}

/**
 * All that a wallet knows. The key alone restores nothing: the network holds only hashes, so without a voucher's
 * history nobody can work out its state or show where it came from.
 */
export interface Records {
  /** In PEM. */
  key: string;
  held: Held[];
  orders: Order[];
  /** The payee's share of each certified order, to be shown again if they missed it. */
  paid: { invoice: Invoice; amount: number; voucher: Voucher }[];
  /** Every state that it has held. */
  seen: Record<Hash, true>;
}

export function newRecords(key: OwnerKey): Records {
  return { key: key.toPem(), held: [], orders: [], paid: [], seen: {} };
}

/**
 * Writes the whole wallet, its key included, so a real one encrypts it. Do it after each payment: an older backup
 * lacks the change, and holds vouchers that will conflict.
 */
export async function backUp(records: Records, path: string): Promise<void> {
  await replaceFile(path, JSON.stringify(records));
}

export async function restore(path: string): Promise<Records> {
  return { paid: [], ...JSON.parse(await readFile(path, "utf8")) };
}
