import type { CallOptions } from "../client/options.js";
import { throwIfAborted } from "../stop.js";
import { type Checkpoint, encodeCheckpoint } from "../verify/checkpoint.js";
import { type Core, latest } from "./core.js";
import { ABORTED, CLOSED, causedBy, demand, unsettled, VoucherError } from "./errors.js";
import { canBeSold, LONG_HISTORY } from "./history.js";
import { openInvoice, parsePayment } from "./parse.js";
import { type Bill, INVOICE_ROUNDS, type Payment, plan } from "./payment.js";
import { Kind } from "./records.js";
import { drive, enter } from "./settle.js";
import { checkLapse, MAX_LEGS } from "./terms.js";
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
    const { client, keys, prover } = this.#core;
    const { bill, checkpoint } = openInvoice(invoice);
    demand(checkpoint.header.network === client.network.id, "foreign", "the invoice is for another network");
    if (keys.owns(bill.payee, bill.nonce)) throw new Error("a wallet cannot pay its own invoice");
    for (const terms of [bill.price, ...bill.offered.map((h) => h.value)]) checkLapse(terms);
    demand(bill.offered.every(canBeSold), "too_large", LONG_HISTORY);
    const near = bill.lastRound <= (await this.#reached(checkpoint, options)) + INVOICE_ROUNDS;
    demand(near, "malformed", `the invoice could lock vouchers for over ${INVOICE_ROUNDS} rounds`);
    await prover.checkHistories(bill.offered, options);
    return this.answer(bill, options);
  }

  /** Returns the wallet's one live payment of a bill, which is in the store by then. */
  answer(bill: Bill, options: CallOptions): Promise<Payment> {
    const answered = this.#signing.then(async () => {
      throwIfAborted(options.signal);
      return (await this.#earlier(bill, options)) ?? this.#make(bill, options);
    });
    this.#signing = answered.catch(() => {});
    return answered;
  }

  /** Waits for a deal's end, and sends its spends if it is asked to. */
  async follow(payment: Uint8Array, send: boolean, options: CallOptions): Promise<void> {
    const { holdings, records } = this.#core;
    const given = parsePayment(payment);
    const open = holdings.open.get(given.deal.payload);
    if (open) return drive(this.#core, open, send ? open.spends : [], options).finally(() => this.#doubtProceeds(open));
    const receipt = (kind: Kind) => records.get(records.paymentName(kind, given), options).catch(unsettled);
    if (await receipt(Kind.committed)) return;
    demand(await receipt(Kind.aborted), "foreign", "this wallet has no record of the payment");
    throw new VoucherError("aborted", ABORTED);
  }

  /** Has the next `sync` look up what a deal gave. It may have ended long ago, and a copy of the wallet spent that since. */
  #doubtProceeds({ deal }: Payment): void {
    const { held, doubted } = this.#core.holdings;
    for (const { id, steps } of held.values()) if (steps.at(-1)?.deal === deal) doubted.add(id);
  }

  /** A round that the network is known to have reached. */
  async #reached(checkpoint: Checkpoint, options: CallOptions): Promise<number> {
    try {
      return this.#core.client.verifier.checkpoint(encodeCheckpoint(checkpoint)).header.round;
    } catch (error) {
      if (isForgery(error)) throw causedBy("counterfeit", error);
      return (await latest(this.#core, options)).header.round; // one of the two has missed a change of committee
    }
  }

  /** The bill's payment that has committed or is open, if there is one. */
  async #earlier(bill: Bill, options: CallOptions): Promise<Payment | undefined> {
    const { holdings, records } = this.#core;
    const tag = records.billTag(bill);
    const name = holdings.paid.get(tag);
    if (name) {
      const receipt = await records.get(name, options);
      demand(receipt, "closed", CLOSED); // it was forgotten
      return parsePayment(receipt);
    }
    const open = [...holdings.open.values()].find(
      (p) => p.bill.nonce === bill.nonce && records.billTag(p.bill) === tag,
    );
    if (open) await enter(this.#core, open, options); // as the store may have failed last time
    return open;
  }

  async #make(bill: Bill, options: CallOptions): Promise<Payment> {
    const { holdings, keys } = this.#core;
    const reservation = holdings.reserve(bill.price, MAX_LEGS - bill.offered.length, bill.lastRound);
    try {
      const paid = reservation.vouchers;
      const deal = plan(bill, keys.receiver(bill.nonce), paid);
      const payment = { bill, paid, deal, spends: await keys.signLegs(deal, paid) };
      await enter(this.#core, payment, options);
      return payment;
    } finally {
      holdings.reservations.delete(reservation);
    }
  }
}
