import type { Client } from "../client/client.js";
import type { CallOptions } from "../client/options.js";
import type { Hash } from "../verify/bytes.js";
import { accountOwner } from "./account.js";
import { Allowance } from "./burst.js";
import { type Core, latest } from "./core.js";
import { Facts } from "./deal.js";
import { encodePayment } from "./encode.js";
import { describe, type Voucher } from "./history.js";
import { byId, Holdings, worth } from "./holdings.js";
import { issue, restate } from "./issuer.js";
import { type Chip, Keys } from "./keys.js";
import { claim } from "./link.js";
import { magicOf } from "./parse.js";
import { passRequest } from "./pass.js";
import { Payer } from "./pay.js";
import { Priority } from "./priority.js";
import { forget, type Receipt, receipts } from "./receipts.js";
import { Records } from "./records.js";
import { redeem } from "./redeem.js";
import { Sale } from "./sale.js";
import type { Store } from "./store.js";
import { readStore, reconcile } from "./sync.js";
import { type Tally, tally } from "./tally.js";
import { checkTradable, type Terms, type Value } from "./terms.js";
import { exportVoucher, importPayment, importVoucher } from "./transfer.js";

export interface WalletConfig {
  readonly client: Client;
  /** The wallet's one secret. Its keys, its account in the store and the key of its records all follow from it. */
  readonly seed: Uint8Array;
  readonly store: Store;
  /**
   * A key in secure hardware that owns all that the wallet gets from now on. The seed then
   * cannot spend those vouchers, so they are lost with the chip, and its one key links them.
   */
  readonly chip?: Chip;
}

/**
 * The vouchers of one person, till or issuer. All that it must not lose is in its store, so it needs no closing.
 * Calls may overlap. A call's `timeoutMs` is for each request that it makes, and its `signal` for the whole.
 */
export class Wallet {
  readonly #core: Core;
  readonly #payer: Payer;

  private constructor({ client, seed, store, chip }: WalletConfig) {
    const keys = new Keys(seed, client.network.id, chip);
    const records = new Records(keys, store);
    this.#core = {
      client,
      keys,
      records,
      holdings: new Holdings(keys, records),
      proved: new Facts(),
      dates: new Map(),
      priority: new Priority(),
      allowance: new Allowance(),
    };
    this.#payer = new Payer(this.#core);
  }

  /** Reads a wallet from its store, or begins a new one. It does not use the network: call `sync` when that is there. */
  static async open(config: WalletConfig, options: CallOptions = {}): Promise<Wallet> {
    const wallet = new Wallet(config);
    await readStore(wallet.#core, options);
    return wallet;
  }

  /** What the wallet holds, in order of ID. A voucher is locked while it is in an offer, or a deal that is not settled. */
  vouchers(): (Voucher & { readonly locked: boolean })[] {
    const { holdings } = this.#core;
    const locked = holdings.locked();
    const all = [...holdings.held.values()].map((h) => ({ ...describe(h), locked: locked.has(h.id) }));
    return all.sort(byId);
  }

  /**
   * Whether `balance` and `vouchers` are complete, as of the last `sync`: it has succeeded, no deal is open, and the wallet
   * has met no deal of another device's since. Otherwise they may lack money that is the wallet's, or count some that is spent.
   */
  get upToDate(): boolean {
    const { synced, unread, open } = this.#core.holdings;
    return synced && !unread && open.size === 0;
  }

  /** The worth of the vouchers on these terms that are not locked, or MAX_AMOUNT if that is less. See also `upToDate`. */
  balance(terms: Terms): number {
    return worth(this.#core.holdings.free(terms));
  }

  /**
   * Brings the wallet up to date with its store and the network. It settles the deals that have ended, drops
   * vouchers that a copy of the wallet has spent, stores again what the store has lost, and returns how many deals are
   * still open. It sends no spend, since a sale may have been abandoned. Call it after `open`, and about once a minute.
   *
   * The first call reads every record, and each looks every voucher up at its token's rate. The wallet can be used meanwhile.
   * After a failure it still does all that it can. So with "damaged", only the records that it names were left out.
   */
  sync(options: CallOptions = {}): Promise<number> {
    return reconcile(this.#core, undefined, options);
  }

  /**
   * As `sync`, for a wallet with a second store, as when a phone must pay with no signal: its own store is on the phone,
   * and the backup on a server. Each gets the vouchers, deals and receipts that it lacks, so this also restores a new
   * phone. Backing up needs no gateway, but a voucher is restored only once it is proved unspent.
   */
  syncWith(backup: Store, options: CallOptions = {}): Promise<number> {
    return reconcile(this.#core, backup, options);
  }

  /** Begins a sale, which can be paid for about a minute, or 50 rounds if that is longer. The vouchers come into this wallet. */
  async invoice(price: Value, options: CallOptions = {}): Promise<Sale> {
    const asked = checkTradable(price);
    return new Sale(this.#core, await latest(this.#core, options), asked);
  }

  /**
   * Begins a sale that is paid straight to an account with the issuer: a name of up to 32 bytes. The wallet
   * gets no vouchers. The payment is the report, for the issuer, and `receipts` has it until it is forgotten.
   */
  async invoiceTo(price: Value, account: string, options: CallOptions = {}): Promise<Sale> {
    const [asked, owner] = [checkTradable(price), accountOwner(account)];
    return new Sale(this.#core, await latest(this.#core, options), asked, { account: owner });
  }

  /** Begins a swap: a sale in which the payer gets goods from this wallet, in the deal that pays the price. */
  async offer(goods: Value, price: Value, options: CallOptions = {}): Promise<Sale> {
    const [given, asked] = [checkTradable(goods), checkTradable(price)];
    return new Sale(this.#core, await latest(this.#core, options), asked, { goods: given });
  }

  /**
   * Returns the payment of an invoice, for the payee's `collect`. First have the user agree to what `parseInvoice`
   * shows. Signing an invoice again returns the same payment, even after a crash or on another device with the same
   * store, or throws once that is known to have aborted. Devices that cannot see each other's records may make
   * different payments, of which the network lets at most one commit. The vouchers are locked until `submit`, `wait` or
   * `sync` sees that the payment can no longer spend them.
   *
   * It needs the store. It needs the network only to check goods, or to learn of a new committee.
   */
  async sign(invoice: Uint8Array, options: CallOptions = {}): Promise<Uint8Array<ArrayBuffer>> {
    return encodePayment(await this.#payer.sign(invoice, options));
  }

  /**
   * Sends a payment that `sign` returned to the network, and resolves if the deal commits. The payee
   * needs the payment all the same, to know what it was paid, and in a swap to sign its part.
   *
   * "closed" means that this payment has aborted, and that another device's may have paid the invoice.
   */
  submit(payment: Uint8Array, options: CallOptions = {}): Promise<void> {
    return this.#payer.follow(payment, true, options);
  }

  /** As `submit`, but leaves the sending to the payee. If nobody sends it, it aborts at the invoice's last round. */
  wait(payment: Uint8Array, options: CallOptions = {}): Promise<void> {
    return this.#payer.follow(payment, false, options);
  }

  /**
   * Moves a link's voucher into this wallet. It throws "claimed" if another wallet was first, or the link was taken back.
   * The wallet that has claimed it succeeds each time, on any of its devices, so that is no reason to release goods.
   */
  claim(link: string, options: CallOptions = {}): Promise<void> {
    return claim(this.#core, link, options);
  }

  /** What to give the issuer for a pass, once a payment of this wallet's has checked a ticket in. Whoever has it can get the pass. */
  passRequest(payment: Uint8Array): Uint8Array<ArrayBuffer> {
    return passRequest(this.#core, payment);
  }

  /** The ended deals, oldest first. After a crash they show which sales were paid, but not if the goods were released. */
  receipts(options: CallOptions = {}): Promise<Receipt[]> {
    return receipts(this.#core, options);
  }

  /**
   * Deletes receipts. Each leaves a small marker, so that no backup brings it back and its invoice is not paid
   * again. One that the wallet's vouchers may depend on is only hidden, until `sync` has made sure of them.
   */
  forget(old: readonly Receipt[], options: CallOptions = {}): Promise<void> {
    return forget(this.#core, old, options);
  }

  /** One of its vouchers, with bundles that prove its history, for `verifyVoucher` or `restate`. It holds no secret. */
  export(id: Hash, options: CallOptions = {}): Promise<Uint8Array<ArrayBuffer>> {
    return exportVoucher(this.#core, id, options);
  }

  /**
   * Takes a voucher of this wallet's, such as a restated one, or a payment that the wallet was party to and has missed
   * or lost. It keeps what is true and unspent. It can be repeated, so its success is no reason to release goods.
   */
  async import(data: Uint8Array, options: CallOptions = {}): Promise<void> {
    await (magicOf(data) === "KSP" ? importPayment : importVoucher)(this.#core, data, options);
  }

  /**
   * Ends the vouchers on some terms that are free now, lapsed or not, in favour of an account with their issuer: a
   * name of up to 32 bytes. It returns reports for the issuer's `tally`, one for each deal of up to MAX_LEGS vouchers.
   * If it throws, some deals may have committed: `sync`, and `receipts` has their reports. If the token's rate or
   * quota was the reason, the error's `cause` is an UnavailableError with the refusal "rate limited": call again later.
   *
   * The issuer credits only what is certified before the lapse, and sets the rest apart as late. Vouchers that have
   * lapsed by the network's date, and not by this device's clock, are kept, and the call throws "lapsed".
   */
  redeem(terms: Terms, account: string, options: CallOptions = {}): Promise<Uint8Array<ArrayBuffer>[]> {
    return redeem(this.#core, terms, account, options);
  }

  /** The key that names this wallet in the terms of what it issues. It follows from the seed. */
  get issuer(): string {
    return this.#core.keys.issuer;
  }

  /**
   * Puts new vouchers, each of one value, into the issuer's own wallet, which then pays or offers them as any other
   * does. It returns their serials, and does not use the network. If it throws, the next `sync` leaves all made, or none.
   */
  issue(value: Value, count = 1, options: CallOptions = {}): Promise<string[]> {
    return issue(this.#core, value, count, options);
  }

  /**
   * Checks an exported voucher of this issuer's, and returns it with the issuer's signature in place of its history,
   * in at most 300 bytes, for its holder's `import`. The state is the same, and can still be spent only once. So the
   * holder gives nothing up, and the issuer may do this for anyone, any number of times.
   */
  restate(voucher: Uint8Array, options: CallOptions = {}): Promise<Uint8Array<ArrayBuffer>> {
    return restate(this.#core, voucher, options);
  }

  /**
   * Checks tills' reports against the network, and sets them against all that this wallet has issued on some terms.
   * It keeps nothing, so give it every report so far. One that is given twice counts once.
   */
  tally(terms: Terms, reports: readonly Uint8Array[], options: CallOptions = {}): Promise<Tally> {
    return tally(this.#core, terms, reports, options);
  }
}
