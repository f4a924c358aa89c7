import { equalBytes } from "@noble/curves/utils.js";
import type { CallOptions } from "../client/options.js";
import { type Hash, Reader } from "../verify/bytes.js";
import { QUORUM, readCheckpoint } from "../verify/checkpoint.js";
import type { CertifiedRound } from "../verify/verifier.js";
import type { Core } from "./core.js";
import { encodeBill, encodeInvoice, saleId } from "./encode.js";
import { CLOSED, demand, hasCode, unsettled, VoucherError } from "./errors.js";
import type { Reservation } from "./holdings.js";
import { newNonce } from "./keys.js";
import { parsePayment } from "./parse.js";
import { type Bill, checkTrade, INVOICE_ROUNDS, inputsOf, type Payment } from "./payment.js";
import { checkPayment } from "./prover.js";
import { drive, enter } from "./settle.js";
import { MAX_LEGS, type Value } from "./terms.js";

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
  /** Why it has refused some true payments, which may be refunded. */
  readonly #unfit = new Map<Hash, unknown>();

  constructor(core: Core, latest: CertifiedRound, price: Value, goods?: Value) {
    const [nonce, lastRound] = [newNonce(), latest.header.round + INVOICE_ROUNDS];
    this.#core = core;
    this.#offer = goods && core.holdings.reserve(goods, MAX_LEGS / 2, { nonce, lastRound }, () => MAX_LEGS);
    const offered = this.#offer?.vouchers ?? [];
    this.#bill = {
      nonce,
      lastRound,
      payee: core.keys.receiver(nonce),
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
   */
  async collect(payment: Uint8Array, options: CallOptions = {}): Promise<void> {
    const core = this.#core;
    const p = parsePayment(payment);
    demand(equalBytes(encodeBill(p.bill), encodeBill(this.#bill)), "foreign", "the payment is for another invoice");
    await checkPayment(core, p, p.paid, options);
    // From here on a failure says nothing of the deal, which the payer or an earlier call may have submitted.
    const { payload } = p.deal;
    const why = this.#take(p);
    if (why) return this.#decline(p, why, options);
    const own = await core.keys.signLegs(p.deal, p.bill.offered).catch(unsettled);
    await enter(core, p, options).catch(unsettled);
    this.#release();
    await drive(core, p, [...p.spends, ...own], options).catch((error) => {
      if (hasCode(error, "aborted") && this.#taken === payload) this.#taken = undefined;
      throw error;
    });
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

  /** Makes a payment the one that is under way, or returns why not. One that it has taken stays so, even past a lapse. */
  #take(p: Payment): unknown {
    const { payload, vouchers } = p.deal;
    if (this.#taken === payload) return undefined;
    if (this.#taken || this.#paidBy || this.#cancelled) {
      // A declined payment may be refunded, so it must not get the goods if the other aborts.
      this.#cancelled ||= !this.#offer;
      return new VoucherError("closed", CLOSED);
    }
    try {
      checkTrade(p.bill, inputsOf(p), vouchers);
    } catch (why) {
      this.#unfit.set(payload, this.#unfit.get(payload) ?? why);
    }
    if (!this.#unfit.has(payload)) this.#taken = payload;
    return this.#unfit.get(payload);
  }

  /** Unless it is a swap, the payer can still commit it. Only this wallet could spend the price, so it keeps watch. */
  async #decline(p: Payment, why: unknown, options: CallOptions): Promise<never> {
    if (!this.#offer && p.deal.payload !== this.#paidBy) await enter(this.#core, p, options).catch(unsettled);
    throw why;
  }

  #release(): void {
    if (this.#offer) this.#core.holdings.reservations.delete(this.#offer);
  }
}
