import { equalBytes } from "@noble/curves/utils.js";
import type { CallOptions } from "../client/options.js";
import { until } from "../time.js";
import { type Hash, Reader } from "../verify/bytes.js";
import { QUORUM, readCheckpoint } from "../verify/checkpoint.js";
import type { CertifiedRound } from "../verify/verifier.js";
import type { Core } from "./core.js";
import { Detour } from "./detour.js";
import { encodeBill, encodeInvoice, saleId } from "./encode.js";
import { ABORTED, CLOSED, demand, hasCode, unsettled, VoucherError } from "./errors.js";
import type { Reservation } from "./holdings.js";
import { Inquiry } from "./inquiry.js";
import { newNonce } from "./keys.js";
import { parsePayment } from "./parse.js";
import { type Bill, checkTrade, inputsOf, invoiceRounds, type Payment } from "./payment.js";
import { checkPayment } from "./prover.js";
import { Kind } from "./records.js";
import { drive, enter, watch } from "./settle.js";
import { checkAhead, lapsed, MAX_LEGS, type Value } from "./terms.js";

/** Bounds what one sale stores of payments that have not committed. A payer can make any number, for nothing. */
export const MAX_PAYMENTS = 4;

/**
 * The payee's side of one invoice. It is never stored: a backup would bring it back
 * unpaid, and its payment would count again. After a crash, see `Wallet.receipts`.
 */
export class Sale {
  /** Names the sale in both parties' receipts. */
  readonly id: string;
  /** What to show the payer. */
  readonly invoice: Uint8Array<ArrayBuffer>;
  readonly #core: Core;
  readonly #bill: Bill;
  readonly #offer: Reservation | undefined;
  /** The payloads of the deal that is under way, and of the one that paid. */
  #taken: Hash | undefined;
  #paidBy: Hash | undefined;
  #cancelled = false;
  /** The payments that it has room for, and why it has found some of them unfit. Those may be refunded. */
  readonly #kept = new Map<Hash, unknown>();

  /** It offers `goods`, or is to the owner of an `account`, or neither. */
  constructor(
    core: Core,
    latest: CertifiedRound,
    price: Value,
    { goods, account }: { goods?: Value; account?: string } = {},
  ) {
    for (const terms of goods ? [goods, price] : [price]) checkAhead(terms, core.proved.date);
    const nonce = account ? core.keys.marked(newNonce(), account) : newNonce();
    const lastRound = latest.header.round + invoiceRounds(core.client.network);
    this.#core = core;
    this.#offer = goods && core.holdings.reserve(goods, MAX_LEGS / 2, { nonce, lastRound }, () => MAX_LEGS);
    const offered = this.#offer?.vouchers ?? [];
    this.#bill = {
      nonce,
      lastRound,
      payee: account ?? core.keys.receiver(nonce),
      price,
      goods: BigInt(goods?.amount ?? 0),
      offered,
    };
    this.id = saleId(this.#bill);
    const checkpoint = Reader.whole(latest.checkpoint, "checkpoint", readCheckpoint);
    // It need not outlast a certifier.
    this.invoice = encodeInvoice(this.#bill, { ...checkpoint, votes: checkpoint.votes.slice(0, QUORUM) });
  }

  /**
   * Checks a payment, submits it, and waits for the deal's end. Release the goods if it resolves, which
   * it does once for a sale. It makes no difference if the payer has submitted the payment too.
   *
   * After "unsettled", call it again with the same payment. After "aborted", that payer needs a new invoice.
   * A payment to an account that is certified at the lapse or later is "lapsed", as the issuer will not credit it.
   */
  async collect(payment: Uint8Array, options: CallOptions = {}): Promise<void> {
    const core = this.#core;
    const p = parsePayment(payment);
    demand(equalBytes(encodeBill(p.bill), encodeBill(this.#bill)), "foreign", "the payment is for another invoice");
    await checkPayment(core, p, p.paid, options);
    // From here on a failure says nothing of the deal, which the payer or an earlier call may have submitted.
    const { payload } = p.deal;
    if (!this.#kept.has(payload) && (await isVoid(core, p, options))) return this.#dismiss(p, options);
    const why = this.#take(p);
    if (why) return this.#decline(p, why, options);
    const own = await until(options.signal, core.keys.signLegs(p.deal, p.bill.offered)).catch(unsettled);
    await enter(core, p, options).catch(unsettled);
    this.#release();
    await drive(core, p, [...p.spends, ...own], options).catch((error) => {
      if (hasCode(error, "aborted") && this.#taken === payload) this.#taken = undefined;
      throw error;
    });
    if (core.holdings.receiptOf(p)?.[0] !== Kind.committed) throw lapsed(p.bill.price);
    demand(this.#taken === payload, "closed", CLOSED); // only one caller hears that it is paid
    [this.#taken, this.#paidBy] = [undefined, payload];
  }

  /**
   * Refuses further payments, and frees the vouchers on offer.
   * A payment that `collect` has taken cannot be called back, and `collect` still says how it ends.
   */
  cancel(): void {
    this.#cancelled = true;
    this.#release();
  }

  /** Whether a payment could become the one that is under way. */
  #canTake(payload: Hash): boolean {
    const hasRoom = this.#kept.has(payload) || this.#kept.size < MAX_PAYMENTS;
    return hasRoom && !(this.#taken || this.#paidBy || this.#cancelled);
  }

  /**
   * Refuses a void payment. It spends the guard, which is worthless, or an
   * honest payer would have to wait for the last round before it could pay another invoice.
   */
  async #dismiss({ deal, paid, spends }: Payment, options: CallOptions): Promise<never> {
    demand(this.#canTake(deal.payload), "closed", CLOSED);
    const guard = spends[paid.length];
    if (guard) await this.#core.client.spend(guard, options).catch(() => {});
    throw new VoucherError("aborted", ABORTED);
  }

  /** Makes a payment the one that is under way, or returns why not. One that it has taken stays so, even past a lapse. */
  #take(p: Payment): unknown {
    const { payload, vouchers } = p.deal;
    if (this.#taken === payload) return undefined;
    let unfit = this.#kept.get(payload);
    if (!this.#canTake(payload)) {
      // A declined payment may be refunded, so it must not get the goods if the other aborts.
      this.#cancelled ||= !this.#offer;
      if (!this.#offer && this.#kept.size < MAX_PAYMENTS) this.#kept.set(payload, unfit);
      return new VoucherError("closed", CLOSED);
    }
    try {
      checkTrade(p.bill, inputsOf(p), vouchers, this.#core.proved.date);
    } catch (why) {
      unfit ??= why;
    }
    this.#kept.set(payload, unfit);
    if (!unfit) this.#taken = payload;
    return unfit;
  }

  /**
   * Unless it is a swap, the payer can still commit it. Only this wallet could claim the price, so it
   * keeps watch: in its outbox, or if the sale has no room, in this call until the deal is decided.
   */
  async #decline(p: Payment, why: unknown, options: CallOptions): Promise<never> {
    const [core, { deal }] = [this.#core, p];
    if (this.#offer || deal.payload === this.#paidBy) throw why;
    const inquiry = new Inquiry(core, options);
    while (!this.#kept.has(deal.payload) && !deal.decide(inquiry.known)) await watch(core, inquiry, p).catch(unsettled);
    if (deal.decide(inquiry.known) !== "aborted") await enter(core, p, options).catch(unsettled);
    throw why;
  }

  #release(): void {
    if (this.#offer) this.#core.holdings.reservations.delete(this.#offer);
  }
}

/**
 * Whether each of the payer's vouchers is proved spent elsewhere. The deal then owes the payer no refund, and
 * needs no record. An honest payment costs one lookup, which waits neither for a shard nor for a rationed proof.
 */
async function isVoid(core: Core, { deal, paid }: Payment, options: CallOptions): Promise<boolean> {
  const inquiry = new Inquiry(core, options, new Detour(core.client)).recall(deal);
  for (const { id } of paid) {
    await inquiry.all(inquiry.known.notSpent([id])).catch(() => {});
    const leaf = inquiry.known.spent.get(id);
    if (!leaf || leaf.payload === deal.payload) return false;
  }
  return true;
}
