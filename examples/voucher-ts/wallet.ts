import {
  type Client,
  type Hash,
  NeedsRefreshError,
  OwnerKey,
  type ProofFile,
  scansInFolder,
  toProofFile,
  verifyProofFile,
} from "@keelstone/sdk";
import { backUp, type Held, type Order, type Records, restore } from "./backup.js";
import {
  check,
  type Holding,
  idOf,
  isAmount,
  next,
  ownerOf,
  sum,
  surrenderPayload,
  transferPayload,
  type Voucher,
} from "./voucher.js";

/** What all wallets of one issuer share. */
export interface Mint {
  readonly client: Client;
  readonly issuer: string;
}

/** Several spends are not atomic, so some may have failed. Then pay the rest, or ask for the vouchers back. */
export interface Settlement {
  /** The vouchers to hand over. */
  readonly vouchers: Voucher[];
  /** How many vouchers had been spent already, and are gone. */
  conflicts: number;
  /** Why each order that is still open is, or why the wallet could not be saved. Call `settle` again. */
  readonly unsettled: unknown[];
}

class ConflictError extends Error {}

/** The wallet stopped just as it reported a payment. Check whether the goods were released. */
export class DoubtfulError extends Error {}

/** One key's vouchers. It saves itself at `path` before and after each spend. Make one call at a time. */
export class Wallet {
  readonly mint: Mint;
  readonly records: Records;
  readonly path: string;
  readonly #key: OwnerKey;

  constructor(mint: Mint, records: Records, path: string) {
    this.mint = mint;
    this.records = records;
    this.path = path;
    this.#key = OwnerKey.fromPem(records.key);
  }

  /** Reads a wallet's file, or a backup of it. Call `settle` next. */
  static async open(mint: Mint, path: string): Promise<Wallet> {
    return new Wallet(mint, await restore(path), path);
  }

  get owner(): string {
    return this.#key.publicKey;
  }

  get balance(): number {
    return sum(this.records.held.map(({ holding }) => holding));
  }

  save(): Promise<void> {
    return backUp(this.records, this.path);
  }

  /**
   * Checks vouchers offline, and takes all or none. It returns what the new ones are worth: one that is shown again
   * counts for nothing, unless the wallet failed before it reported that one. Release goods only for the whole price.
   */
  async receive(vouchers: Voucher[]): Promise<number> {
    const { client, issuer } = this.mint;
    const checked = vouchers.map((voucher) => ({ voucher, holding: check(client.verifier, issuer, voucher) }));
    if (checked.some(({ voucher, holding }) => holding.owner !== this.owner || voucher.surrender)) {
      throw new Error("a voucher is not this wallet's to spend");
    }
    await this.#store(checked);
    return this.#report(checked);
  }

  /**
   * Has a record of each payment from before it is saved until it is reported. The wallet's file cannot say that: a
   * save is visible before it is synced, and may fail or be cut short in between.
   */
  get #unreported() {
    return scansInFolder(`${this.path}.unreported`);
  }

  /** Saves the new vouchers as one payment, which is named after the first. */
  async #store(checked: Held[]): Promise<void> {
    const { held, seen, payment } = this.records;
    const had = held.length;
    for (const one of checked) this.#keep(one);
    const ids = held.slice(had).map(({ holding }) => idOf(holding));
    const [name] = ids;
    if (!name) return;
    for (const id of ids) payment[id] = name;
    try {
      await this.#unreported.add(name);
      await this.save();
    } catch (error) {
      held.length = had;
      for (const id of ids) {
        delete seen[id];
        delete payment[id];
      }
      throw error;
    }
  }

  /** Counts the vouchers of the payments whose records it can take. */
  async #report(checked: Held[]): Promise<number> {
    const worth = new Map<Hash, number>();
    for (const [id, amount] of new Map(checked.map(({ holding }) => [idOf(holding), holding.amount]))) {
      const name = this.records.payment[id];
      if (name) worth.set(name, (worth.get(name) ?? 0) + amount);
    }
    let total = 0;
    for (const [name, amount] of worth) {
      if (await this.#unreported.take(name)) total += amount;
      else if (await this.#unreported.has(name)) throw new DoubtfulError("this payment may have been reported");
    }
    return total;
  }

  /** Spends as many vouchers as it takes, and keeps the change from the last. */
  async pay(to: string, amount: number): Promise<Settlement> {
    if (!isAmount(amount) || amount > this.balance) throw new RangeError(`cannot pay ${amount} out of ${this.balance}`);
    const owner = ownerOf(to); // throws if it is not a key, before any voucher is set aside
    for (let owed = amount; owed > 0; ) {
      const held = this.records.held.shift() as Held;
      const paid = Math.min(owed, held.holding.amount);
      const outputs = [{ owner, amount: paid }];
      if (paid < held.holding.amount) outputs.push({ owner: this.owner, amount: held.holding.amount - paid });
      this.records.orders.push({ ...held, outputs });
      owed -= paid;
    }
    return this.settle();
  }

  /** Gives up every voucher. Take the results to the issuer's `renew`, for one with a short history. */
  surrender(): Promise<Settlement> {
    this.records.orders.push(...this.records.held.splice(0));
    return this.settle();
  }

  /** Sends the open orders. A spend that is sent again binds the same payload. */
  async settle(): Promise<Settlement> {
    const settlement: Settlement = { vouchers: [], conflicts: 0, unsettled: [] };
    const save = () => this.save().catch((error) => settlement.unsettled.push(error));
    await save(); // before any spend leaves, or a crash would lose its change
    if (settlement.unsettled.length > 0) return settlement;
    for (const order of this.records.orders.splice(0)) {
      try {
        settlement.vouchers.push(...(await this.#send(order)));
      } catch (error) {
        if (error instanceof ConflictError) {
          settlement.conflicts++;
        } else {
          settlement.unsettled.push(error);
          this.records.orders.push(order);
        }
      }
    }
    this.records.sent.push(...settlement.vouchers);
    await save();
    return settlement;
  }

  /** Returns the proof that a holding is bound to the payload, or throws. */
  async spend(from: Holding, payload: Hash): Promise<ProofFile> {
    const { client } = this.mint;
    const result = await client.spend(this.#key.sign(client.network.id, from.source, payload));
    if (result.outcome === "conflict") throw new ConflictError("the voucher was spent already");
    if (result.outcome !== "certified") throw new Error(`the spend is ${result.outcome}`);
    return toProofFile(result);
  }

  /** Makes an order's spend, keeps this wallet's outputs, and returns the others. */
  async #send({ voucher: old, holding, outputs }: Order): Promise<Voucher[]> {
    const voucher = await refresh(this.mint.client, old);
    if (!outputs) {
      const proof = await this.spend(holding, surrenderPayload(holding, this.owner));
      return [{ ...voucher, surrender: { to: this.owner, proof } }];
    }
    const proof = await this.spend(holding, transferPayload(holding, outputs));
    const others = [];
    for (const [taken, { owner }] of outputs.entries()) {
      const share = { ...voucher, transfers: [...voucher.transfers, { outputs, taken, proof }] };
      if (ownerOf(owner) === this.owner) this.#keep({ voucher: share, holding: next(holding, outputs, taken) });
      else others.push(share);
    }
    return others;
  }

  #keep(held: Held): void {
    const id = idOf(held.holding);
    if (!this.records.seen[id]) this.records.held.push(held);
    this.records.seen[id] = true;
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
