import { readFile } from "node:fs/promises";
import { type Hash, type OwnerKey, replaceFile } from "@keelstone/sdk";
import type { Holding, Output, Voucher } from "./voucher.js";

/** A voucher that has been checked. */
export interface Held {
  voucher: Voucher;
  holding: Holding;
}

/** A spend that has been decided on, and may have been sent. Without outputs it is a surrender. */
export interface Order extends Held {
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
  /** To be shown again, if a payee missed them. */
  sent: Voucher[];
  /** Every state that it has held. */
  seen: Record<Hash, true>;
  /** For each state that it was paid, the payment that brought it. */
  payment: Record<Hash, Hash>;
  /** The issuer's: the new serial for each surrendered state ID. */
  renewed: Record<Hash, string>;
}

export function newRecords(key: OwnerKey): Records {
  return { key: key.toPem(), held: [], orders: [], sent: [], seen: {}, payment: {}, renewed: {} };
}

/**
 * Writes the whole wallet, its key included, so a real one encrypts it. Do it after each payment: an older backup
 * lacks the change, and holds vouchers that will conflict.
 */
export async function backUp(records: Records, path: string): Promise<void> {
  await replaceFile(path, JSON.stringify(records));
}

export async function restore(path: string): Promise<Records> {
  return { payment: {}, ...JSON.parse(await readFile(path, "utf8")) };
}
