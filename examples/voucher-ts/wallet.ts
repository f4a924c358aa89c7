import { createPrivateKey } from "node:crypto";
import {
  type Client,
  fromHex,
  type Hash,
  hashOf,
  NeedsRefreshError,
  OwnerKey,
  type SpendResult,
  verifyProofFile,
} from "@keelstone/sdk";
import { backUp, type Held, type Records, restore } from "./backup.js";
import { idOf, sum, type Voucher } from "./voucher.js";

/** What all wallets of one issuer share. */
export interface Mint {
  readonly client: Client;
  readonly issuer: string;
}

const SETBACKS = {
  conflict: "a voucher was spent already",
  lapsed: "the invoice has lapsed; ask for another",
  unsettled: "a spend is not settled yet; pay the same invoice again, or call settle after its last round",
  short: "the invoice is paid only in part",
  closed: "the invoice was paid already, or cancelled",
  doubtful: "the invoice is from before this wallet was opened; check whether its goods were released",
};

/** An error after which a wallet is still sound. */
export class WalletError extends Error {
  readonly code: keyof typeof SETBACKS;

  constructor(code: keyof typeof SETBACKS, cause?: unknown) {
    super(SETBACKS[code], { cause });
    this.code = code;
  }
}

/** One person's vouchers. It saves itself at `path` before and after each spend. Make one call at a time. */
export class Wallet {
  readonly mint: Mint;
  readonly records: Records;
  readonly path: string;
  /** Takes the wallet's change. An issuer issues with it. */
  readonly key: OwnerKey;
  /**
   * The invoices made since the wallet was opened, and whether each still waits for its payment. It is never saved: a
   * backup would bring an invoice back unpaid, and its payment would count again.
   */
  readonly unpaid = new Map<string, boolean>();

  constructor(mint: Mint, records: Records, path: string) {
    this.mint = mint;
    this.records = records;
    this.path = path;
    this.key = OwnerKey.fromPem(records.key);
  }

  /** Reads a wallet's file, or a backup of it. Call `settle` next. */
  static async open(mint: Mint, path: string): Promise<Wallet> {
    return new Wallet(mint, await restore(path), path);
  }

  get owner(): string {
    return this.key.publicKey;
  }

  get balance(): number {
    return sum(this.records.held.map(({ holding }) => holding));
  }

  save(): Promise<void> {
    return backUp(this.records, this.path);
  }

  /** The key of the invoice with this nonce, or with none the wallet's own. */
  keyOf(nonce: Hash | undefined): OwnerKey {
    if (nonce === undefined) return this.key;
    const seed = createPrivateKey(this.records.key).export({ type: "pkcs8", format: "der" }).subarray(-32);
    return new OwnerKey(fromHex(hashOf("voucher/invoice1", seed, fromHex(nonce, "an invoice's nonce", 32))));
  }

  keep(held: Held): void {
    const id = idOf(held.holding);
    if (!this.records.seen[id]) this.records.held.push(held);
    this.records.seen[id] = true;
  }

  spend(key: OwnerKey, source: Hash, payload: Hash, lastRound: number): Promise<SpendResult> {
    const { client } = this.mint;
    return client.spend(key.sign(client.network.id, source, payload, { lastRound }));
  }
}

/** Renews the proofs that too few of today's certifiers signed. It is the remedy when check throws NeedsRefreshError. */
export async function refresh(client: Client, old: Voucher): Promise<Voucher> {
  await client.latest(); // which learns who sits today
  const voucher = structuredClone(old);
  for (const step of [...voucher.transfers, ...(voucher.surrender ? [voucher.surrender] : [])]) {
    try {
      verifyProofFile(client.verifier, step.proof);
    } catch (error) {
      if (error instanceof NeedsRefreshError) step.proof = await client.refresh(step.proof);
    }
  }
  return voucher;
}
