import type { CallOptions } from "../client/options.js";
import { throwIfAborted } from "../stop.js";
import { until } from "../time.js";
import { type Checkpoint, encodeCheckpoint, type Header } from "../verify/checkpoint.js";
import type { OwnerKey } from "../verify/keys.js";
import { stateId } from "../verify/spend.js";
import { type Core, latest } from "./core.js";
import { guardSource } from "./encode.js";
import { ABORTED, CLOSED, causedBy, demand, hasCode, unsettled } from "./errors.js";
import type { Reservation } from "./holdings.js";
import { Inquiry } from "./inquiry.js";
import { openInvoice, parseStoredPayment } from "./parse.js";
import { type Bill, checkTrade, invoiceRounds, type Payment, plan } from "./payment.js";
import { checkHistories } from "./prover.js";
import { dealTagIn, isPayees, Kind, tagIn } from "./records.js";
import { drive, enter } from "./settle.js";
import { load, named } from "./shelf.js";
import { MAX_LEGS } from "./terms.js";
import { isForgery } from "./verify.js";

/** A wallet's side of the deals in which it pays. */
export class Payer {
  readonly #core: Core;
  /** Payments are made in turn, so that two taps on one invoice make one. */
  #signing: Promise<unknown> = Promise.resolve();

  constructor(core: Core) {
    this.#core = core;
  }

  async sign(invoice: Uint8Array, options: CallOptions): Promise<Payment> {
    const { client, keys } = this.#core;
    const { bill, checkpoint } = openInvoice(invoice);
    demand(checkpoint.header.network === client.network.id, "foreign", "the invoice is for another network");
    if (keys.isPayee(bill)) throw new Error("a wallet cannot pay its own invoice");
    let reached: Header;
    try {
      checkTrade(bill, bill.offered, MAX_LEGS, this.#core.proved.date);
      reached = await this.#reached(checkpoint, options);
      // The wallet does not keep this date: a payee may show a round that a retired committee's keys have signed.
      checkTrade(bill, [], MAX_LEGS, reached.time);
    } catch (error) {
      if (!hasCode(error, "lapsed")) throw error;
      return this.#answer(bill, options, error);
    }
    const near = bill.lastRound <= reached.round + invoiceRounds(client.network);
    demand(near, "malformed", `the invoice could lock vouchers for over ${invoiceRounds(client.network)} rounds`);
    await checkHistories(this.#core, bill.offered, options);
    return this.#answer(bill, options);
  }

  /**
   * Returns the wallet's one live payment of a bill, which is in the store by then.
   * A lapse forbids only a new one: an earlier one may have committed in time.
   */
  async #answer(bill: Bill, options: CallOptions, lapsed?: unknown): Promise<Payment> {
    await this.#readPayments(bill, options);
    const answered = this.#signing.then(async () => {
      throwIfAborted(options.signal);
      const earlier = await this.#earlier(bill, options);
      if (!earlier && lapsed) throw lapsed;
      return earlier ?? this.#make(bill, options);
    });
    this.#signing = answered.catch(() => {});
    return until(options.signal, answered).catch((error) => this.#unlessRival(bill, error, false, options));
  }

  /** Waits for a deal's end, and sends its spends if it is asked to. */
  async follow(payment: Uint8Array, send: boolean, options: CallOptions): Promise<void> {
    const given = parseStoredPayment(payment);
    await this.#end(given, send, options).catch((error) => this.#unlessRival(given.bill, error, true, options));
  }

  /**
   * Throws an error on. But "aborted" tells a payer to pay a new invoice, so it
   * stands only once the bill's guard shows that no other device's payment can commit. It may wait for that.
   */
  async #unlessRival(bill: Bill, error: unknown, wait: boolean, options: CallOptions): Promise<never> {
    if (!hasCode(error, "aborted")) throw error;
    const { keys, holdings, records } = this.#core;
    const [inquiry, id] = [
      new Inquiry(this.#core, options),
      stateId(keys.guard(bill.nonce).publicKey, guardSource(bill)),
    ];
    const { known } = inquiry;
    while (known.isOpen(id, bill.lastRound)) {
      const seen = known.unspentAt(id);
      demand(wait || seen === 0, "unsettled", "the payment has failed, but another device could still pay the invoice");
      await inquiry.all([id], { minRound: seen + 1 }).catch(unsettled);
    }
    const bound = known.spent.get(id);
    const dead = !bound || holdings.ended.get(records.tag(bound.payload))?.[0] === Kind.aborted;
    demand(dead, "closed", "another of this wallet's devices has sent its own payment of the invoice");
    throw error;
  }

  async #end(given: Payment, send: boolean, options: CallOptions): Promise<void> {
    const { holdings } = this.#core;
    if (!holdings.open.has(given.deal.payload) && !holdings.receiptOf(given)) {
      await this.#readPayments(given.bill, options).catch(unsettled);
    }
    const open = holdings.open.get(given.deal.payload);
    if (open) return drive(this.#core, open, send ? open.spends : [], options);
    const receipt = holdings.receiptOf(given);
    demand(receipt, "foreign", "this wallet has no record of the payment");
    if (!holdings.finished.has(dealTagIn(receipt))) holdings.synced = false; // another device has settled it
    demand(receipt[0] === Kind.committed, "aborted", ABORTED);
  }

  /** Asks the store for the wallet's payments of a bill, which another device may have made. */
  async #readPayments(bill: Bill, options: CallOptions): Promise<void> {
    const { holdings, records } = this.#core;
    const own = await holdings.look(options);
    const names = named([own], Kind.open + records.billTag(bill)).filter((name) => !isPayees(name));
    for (const p of (await load([own], names, parseStoredPayment, options)).values()) holdings.reopen(p);
    if (own.unread.size > 0) await holdings.look(options); // if one was settled just now, its receipt is there
    for (const [name, problem] of own.unread) if (!holdings.ended.has(dealTagIn(name))) throw problem;
  }

  /** A round that the network is known to have reached. */
  async #reached(checkpoint: Checkpoint, options: CallOptions): Promise<Header> {
    try {
      return this.#core.client.verifier.checkpoint(encodeCheckpoint(checkpoint)).header;
    } catch (error) {
      if (isForgery(error)) throw causedBy("counterfeit", error);
      return (await latest(this.#core, options)).header; // one of the two has missed a change of committee
    }
  }

  /**
   * The bill's payment that has committed or may yet, if there is one.
   * One that has aborted may have used the bill's guard up, so no other is made.
   */
  async #earlier(bill: Bill, options: CallOptions): Promise<Payment | undefined> {
    const { holdings, records } = this.#core;
    const tag = records.billTag(bill);
    const ended = [...holdings.ended.values()].filter((name) => tagIn(name) === tag);
    const paid = ended.find((name) => name[0] === Kind.committed);
    const open = [...holdings.open.values()].find(
      (p) => p.bill.nonce === bill.nonce && records.billTag(p.bill) === tag && holdings.receiptOf(p) === paid,
    );
    if (open) await enter(this.#core, open, options); // as the store may have failed last time
    if (open || ended.length === 0) return open;
    demand(paid, "aborted", `${ABORTED}; ask for a new invoice`);
    const receipt = await records.get(paid, options);
    demand(receipt, "closed", CLOSED); // it was forgotten
    return parseStoredPayment(receipt);
  }

  #make(bill: Bill, options: CallOptions): Promise<Payment> {
    const { price, offered } = bill;
    const legs = (picked: number) => picked + offered.length;
    const reservation = this.#core.holdings.reserve(price, MAX_LEGS - offered.length, bill, legs);
    return pay(this.#core, bill, reservation, options, this.#core.keys.guard(bill.nonce));
  }
}

/** Signs reserved vouchers over to a bill, and stores the payment. */
export async function pay(core: Core, bill: Bill, reservation: Reservation, options: CallOptions, guard?: OwnerKey) {
  const { holdings, keys } = core;
  try {
    const [paid, source] = [reservation.vouchers, guardSource(bill)];
    const deal = plan(bill, keys.receiver(bill.nonce), paid, guard && { owner: guard.publicKey, source });
    const spends = await until(options.signal, keys.signLegs(deal, paid)); // a chip may wait for its user
    const { lastRound } = bill;
    if (guard) spends.push(guard.sign(core.client.network.id, source, deal.payload, { lastRound }));
    const payment: Payment = { bill, paid, deal, spends };
    if (guard) await core.records.put(Kind.signed + core.records.billTag(bill), Uint8Array.of(1), options);
    await enter(core, payment, options);
    return payment;
  } finally {
    holdings.reservations.delete(reservation);
  }
}
