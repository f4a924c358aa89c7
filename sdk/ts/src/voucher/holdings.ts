import type { CallOptions } from "../client/options.js";
import type { Hash } from "../verify/bytes.js";
import type { Facts } from "./deal.js";
import { encodeVoucher } from "./encode.js";
import { demand } from "./errors.js";
import { type History, LONG_HISTORY, outlasts } from "./history.js";
import type { Inquiry } from "./inquiry.js";
import type { Interest, Keys } from "./keys.js";
import type { Bill, Payment } from "./payment.js";
import { dealTagIn, each, isShorter, type Records, receiptIn, tagIn } from "./records.js";
import { Shelf, throwAny } from "./shelf.js";
import { MAX_AMOUNT, sameTerms, type Terms, type Value } from "./terms.js";

/** Vouchers that are picked for a bill, and not signed away. */
export interface Reservation {
  readonly vouchers: readonly History[];
  readonly lastRound: number;
}

/** Their sum, or MAX_AMOUNT if that is less. */
export const worth = (vouchers: readonly History[]) =>
  vouchers.reduce((total, h) => Math.min(total + h.value.amount, MAX_AMOUNT), 0);

export const byId = (a: { id: Hash }, b: { id: Hash }) => (a.id < b.id ? -1 : 1);

/** What a wallet has in memory of its records. */
export class Holdings {
  readonly held = new Map<Hash, History & { readonly name: string }>();
  /** The round as of which a lookup last found each held voucher unspent. */
  readonly #unspentAt = new Map<Hash, number>();
  /** The held vouchers that a backup has had. */
  readonly backedUp = new Set<Hash>();
  readonly reservations = new Set<Reservation>();
  /** The tags of states that are proved spent, so that no old record brings one back. */
  readonly spent = new Set<string>();
  /** The outbox, by each deal's payload. */
  readonly open = new Map<Hash, Payment>();
  /** The payments that it has had from a store. Other devices may have made deals before and after those. */
  readonly reopened = new WeakSet<Payment>();
  /** The name of each decided deal's receipt, by the deal's tag. */
  readonly ended = new Map<string, string>();
  /** What each receipt that is read, and not yet accounted for, may have given the wallet. */
  readonly claims = new Map<string, { readonly outputs: readonly Hash[]; readonly part: Interest }>();
  /** The deals from which the wallet has had all, by tag. */
  readonly finished = new Map<string, Interest>();
  /** How many calls of `sync` have kept each aborted receipt, by name. */
  sweeps = new Map<string, number>();
  /** The records that `sync` has found sound. */
  readonly scrubbed = { own: new Set<string>(), backup: new Set<string>() };
  /** The token has failed a redemption, and no `redeem` has caught up since. */
  overLimit = false;
  /** The last `sync` has succeeded, and nothing has shown since that other devices are ahead of it. */
  synced = false;
  /** A receipt that may owe refunds has been written since the last `sync` began. */
  unread = false;
  readonly #keys: Keys;
  readonly #records: Records;

  constructor(keys: Keys, records: Records) {
    this.#keys = keys;
    this.#records = records;
  }

  /** Lists the wallet's own store, and notes the deals that it shows to have ended. */
  async look(options: CallOptions): Promise<Shelf> {
    const own = await new Shelf(this.#records, options).list();
    for (const receipt of [...own.names].map(receiptIn)) if (receipt) this.noteEnd(receipt);
    return own;
  }

  /** Returns the name of the deal's one receipt, which is the first that it was given. */
  noteEnd(receipt: string): string {
    const first = this.ended.get(dealTagIn(receipt)) ?? receipt;
    this.ended.set(dealTagIn(receipt), first);
    return first;
  }

  /** The name of a deal's receipt, if it is decided. */
  receiptOf({ deal }: Payment): string | undefined {
    return this.ended.get(this.#records.tag(deal.payload));
  }

  /** Puts a payment from a store in the outbox, unless it has been settled since it was read. */
  reopen(p: Payment): void {
    if (this.finished.has(this.#records.tag(p.deal.payload)) || this.open.has(p.deal.payload)) return;
    this.open.set(p.deal.payload, p);
    this.reopened.add(p);
  }

  /** Adds a stored voucher, and of two histories of one keeps the shorter. */
  hold(h: History): void {
    const name = this.#records.voucherName(h);
    if (this.spent.has(tagIn(name))) return;
    if (h.cost < (this.held.get(h.id)?.cost ?? Infinity)) this.held.set(h.id, { ...h, name });
  }

  /** Stores vouchers, and then holds them. It stores those that it already holds too, as the store may have lost them. */
  async keep(vouchers: readonly History[], options: CallOptions): Promise<void> {
    await each(vouchers, options, async (given) => {
      const old = this.held.get(given.id);
      const h = old && old.cost <= given.cost ? old : given;
      const name = this.#records.voucherName(h);
      if (this.spent.has(tagIn(name))) return;
      await this.#records.put(name, encodeVoucher(h), options);
      this.hold(h);
      if (old && isShorter(name, old.name)) await this.#records.delete([old.name], options);
    });
  }

  /** Keeps those of some vouchers that are the wallet's and unspent. */
  async admit(inquiry: Inquiry, vouchers: readonly History[], options: CallOptions): Promise<void> {
    const [held, unknown] = [[] as History[], new Map<Hash, History>()];
    for (const h of vouchers) {
      if (this.accountsFor(h.id)) held.push(h);
      else if (h.cost < (unknown.get(h.id)?.cost ?? Infinity)) unknown.set(h.id, h);
    }
    await this.keep(held, options);
    await this.sift(inquiry, [...unknown.keys()], options, (unspent) => {
      const own = unspent.flatMap((id) => unknown.get(id) ?? []).filter((h) => this.#keys.owns(h.owner, h.nonce));
      return this.keep(own, options);
    });
  }

  /**
   * Looks up the vouchers that an inquiry has yet to: a copy of the wallet may have spent any, and left no record.
   * Those that have waited longest go first, so that calls which run out of time get round to them all.
   */
  checkHeld(inquiry: Inquiry, options: CallOptions): Promise<void> {
    const ids = [...this.held.keys()].filter((id) => !inquiry.known.unspent.has(id));
    const round = (id: Hash) => this.#unspentAt.get(id) ?? 0;
    ids.sort((a, b) => round(a) - round(b));
    return this.sift(inquiry, ids, options);
  }

  /**
   * Looks states up, drops the spent ones, and hands on the others. It goes bundle by bundle, so a failure undoes nothing.
   * One whose proof is withheld is unspent only by the gateway's word. So it is handed on, and throws at the end.
   */
  async sift(inquiry: Inquiry, ids: readonly Hash[], options: CallOptions, take?: (unspent: Hash[]) => Promise<void>) {
    const withheld: unknown[] = [];
    await inquiry.survey(ids, 0, async (asked, refusal) => {
      if (refusal) withheld.push(refusal);
      if (asked.some((id) => this.held.has(id) && inquiry.known.spent.has(id))) this.synced = false; // until its change is read
      await Promise.all([take?.(inquiry.known.notSpent(asked)), this.dropSpent(inquiry.known, asked, options)]);
      for (const id of asked.filter((id) => this.held.has(id))) {
        this.#unspentAt.set(id, Math.max(this.#unspentAt.get(id) ?? 0, inquiry.heardAt(id)));
      }
    });
    throwAny(withheld);
  }

  /** Deletes those of some vouchers that the facts show to be spent. If one went to a deal of ours, its record has it. */
  dropSpent(known: Facts, ids: readonly Hash[], options: CallOptions): Promise<void> {
    return this.#records.delete(this.noteSpent(ids.filter((id) => known.spent.has(id))), options);
  }

  /** Stops holding states that are proved spent, and returns the names of those that it held. */
  noteSpent(ids: readonly Hash[]): string[] {
    const names = ids.flatMap((id) => this.held.get(id)?.name ?? []);
    for (const id of ids) {
      this.spent.add(this.#records.tag(id));
      this.held.delete(id);
      this.#unspentAt.delete(id);
      this.backedUp.delete(id);
    }
    return names;
  }

  /** Whether a voucher is held or spent, and so not mislaid. */
  accountsFor(id: Hash): boolean {
    return this.held.has(id) || this.spent.has(this.#records.tag(id));
  }

  /** The vouchers that are in an offer, or that an open deal may have bound or may yet. */
  locked(): Set<Hash> {
    const offered = [...this.reservations].flatMap(({ vouchers }) => vouchers.map((h) => h.id));
    const dealt = [...this.open.values()].flatMap(({ deal, bill }) =>
      deal.ids.filter((id) => (this.#unspentAt.get(id) ?? 0) < bill.lastRound),
    );
    return new Set([...offered, ...dealt]);
  }

  /** The vouchers on some terms that are not locked. */
  free(terms: Terms): History[] {
    const locked = this.locked();
    return [...this.held.values()].filter((h) => sameTerms(h.value, terms) && !locked.has(h.id));
  }

  /** Sets aside at most `limit` vouchers that cover a value. Each has room for a deal of them all and of some other legs. */
  reserve(
    value: Value,
    limit: number,
    { nonce, lastRound }: Pick<Bill, "nonce" | "lastRound">,
    legs: (picked: number) => number,
  ): Reservation {
    let vouchers: History[] = [];
    for (let count = 0; count === 0 || count < vouchers.length; ) {
      count = Math.max(1, vouchers.length);
      vouchers = this.#pick(nonce, value, limit, legs(count));
    }
    const reservation = { vouchers, lastRound };
    this.reservations.add(reservation);
    return reservation;
  }

  /**
   * Takes as few vouchers as it can, since every later holder must check every leg: the largest, until one covers
   * the rest, and then the smallest that does. The bill's nonce orders equal ones, so that copies of a wallet pick
   * the same for one bill, and seldom for two.
   */
  #pick(nonce: string, value: Value, limit: number, legs: number): History[] {
    const start = (hex: string) => Number.parseInt(hex.slice(0, 8), 16);
    const rank = ({ id }: History) => (start(id) ^ start(nonce)) >>> 0;
    const free = this.free(value).sort((a, b) => a.value.amount - b.value.amount || rank(a) - rank(b) || byId(a, b));
    const short = `${value.amount} of "${value.text}" are needed, and ${worth(free)} are free`;
    demand(worth(free) >= value.amount, "funds", short);
    const [usable, vouchers] = [free.filter((h) => outlasts(h, legs)), [] as History[]];
    for (let owed = value.amount; owed > 0; ) {
      const next = usable.find((h) => h.value.amount >= owed) ?? usable.pop();
      demand(next, "too_large", LONG_HISTORY);
      demand(
        vouchers.length < limit,
        "too_large",
        `it takes over ${limit} vouchers; swap some for one with their issuer`,
      );
      vouchers.push(next);
      owed -= next.value.amount;
    }
    return vouchers;
  }
}
