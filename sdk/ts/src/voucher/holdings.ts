import type { CallOptions } from "../client/options.js";
import type { Hash } from "../verify/bytes.js";
import type { Facts } from "./deal.js";
import { encodeVoucher } from "./encode.js";
import { demand } from "./errors.js";
import { type History, hasRoom, LONG_HISTORY } from "./history.js";
import type { Keys } from "./keys.js";
import { parsePayment, parseVoucher } from "./parse.js";
import type { Payment } from "./payment.js";
import { billTagIn, each, Kind, ofKind, type Records } from "./records.js";
import { MAX_AMOUNT, sameTerms, type Terms, type Value } from "./terms.js";

/** Vouchers that are picked for a bill, and not signed away. */
export interface Reservation {
  readonly vouchers: readonly History[];
  readonly lastRound: number;
}

/** Their sum, or MAX_AMOUNT if that is less. */
export const worth = (vouchers: readonly History[]) =>
  vouchers.reduce((total, h) => Math.min(total + h.value.amount, MAX_AMOUNT), 0);

/** What a wallet has in memory of its records. */
export class Holdings {
  readonly held = new Map<Hash, History>();
  /** The outbox, by each deal's payload. */
  readonly open = new Map<Hash, Payment>();
  /** The name of each paid bill's record, by the bill's tag. */
  readonly paid = new Map<string, string>();
  readonly reservations = new Set<Reservation>();
  /** Held vouchers that `sync` has yet to look up: their records may be old, or are gone. */
  readonly doubted = new Set<Hash>();
  /** Those dropped since the wallet was opened, so that a call which read them earlier cannot bring them back. */
  readonly #spent = new Set<Hash>();
  readonly #keys: Keys;
  readonly #records: Records;

  constructor(keys: Keys, records: Records) {
    this.#keys = keys;
    this.#records = records;
  }

  /** Adds the records that it has not seen. Those of a chip that it lacks are left to the copy that has it. */
  async read(options: CallOptions): Promise<void> {
    const records = this.#records;
    const names = await records.list(options);
    const unseen = new Set(ofKind(names, Kind.held));
    const unlisted = [...this.held.keys()].filter((id) => !unseen.delete(records.voucherName(id)));
    const found = (await records.load([...unseen], options)).map((data) => parseVoucher(data).history);
    const payments = (await records.load(ofKind(names, Kind.open), options)).map(parsePayment);
    // Nothing waits from here on, so no call sees a voucher without the deal that locks it.
    const vouchers = found.filter((h) => this.#keys.owns(h.owner, h.nonce));
    this.#hold(vouchers);
    for (const id of [...unlisted, ...vouchers.map((h) => h.id)]) this.doubted.add(id);
    for (const p of payments) if (this.#keys.hasStake(p)) this.open.set(p.deal.payload, p);
    for (const name of ofKind(names, Kind.committed)) this.paid.set(billTagIn(name), name);
  }

  /** Stores vouchers, and then holds them. */
  async keep(vouchers: readonly History[], options: CallOptions): Promise<void> {
    const added = vouchers.filter((h) => this.#lacks(h));
    await each(added, options, (h) => this.#records.put(this.#records.voucherName(h.id), encodeVoucher(h), options));
    this.#hold(added);
  }

  /** Deletes the vouchers that the facts show to be spent. If one went to a deal of ours, that deal's record has it. */
  async dropSpent(known: Facts, options: CallOptions): Promise<void> {
    const gone = [...known.spent.keys()].filter((id) => this.held.delete(id) || this.doubted.has(id));
    for (const id of gone) this.#spent.add(id);
    for (const id of [...gone, ...known.unspent.keys()]) this.doubted.delete(id);
    const names = gone.map((id) => this.#records.voucherName(id));
    await this.#records.delete(names, options);
  }

  /** The vouchers that are in an offer or an open deal. */
  locked(): Set<Hash> {
    const offered = [...this.reservations].flatMap(({ vouchers }) => vouchers.map((h) => h.id));
    return new Set([...offered, ...[...this.open.values()].flatMap(({ deal }) => deal.ids)]);
  }

  /** The vouchers on some terms that are not locked, smallest first. */
  free(terms: Terms): History[] {
    const locked = this.locked();
    const free = [...this.held.values()].filter((h) => sameTerms(h.value, terms) && !locked.has(h.id));
    return free.sort((a, b) => a.value.amount - b.value.amount);
  }

  /**
   * Sets aside at most `limit` vouchers that cover a value. Every later holder must check every leg, so it
   * takes as few as it can: the largest, until one covers the rest, and then the smallest that does.
   */
  reserve(value: Value, limit: number, lastRound: number, fits = hasRoom): Reservation {
    const free = this.free(value);
    const short = `${value.amount} of "${value.text}" are needed, and ${worth(free)} are free`;
    demand(worth(free) >= value.amount, "funds", short);
    const [usable, vouchers] = [free.filter(fits), [] as History[]];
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
    const reservation = { vouchers, lastRound };
    this.reservations.add(reservation);
    return reservation;
  }

  /** Of two histories of one voucher, it keeps the shorter. */
  #hold(vouchers: readonly History[]): void {
    for (const h of vouchers) if (this.#lacks(h)) this.held.set(h.id, h);
  }

  #lacks({ id, cost }: History): boolean {
    return !this.#spent.has(id) && cost < (this.held.get(id)?.cost ?? Infinity);
  }
}
