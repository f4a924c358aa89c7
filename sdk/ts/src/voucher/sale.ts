import { equalBytes } from "@noble/curves/utils.js";
import type { CallOptions } from "../client/options.js";
import { type Hash, Reader } from "../verify/bytes.js";
import { QUORUM, readCheckpoint } from "../verify/checkpoint.js";
import type { CertifiedRound } from "../verify/verifier.js";
import type { Core } from "./core.js";
import { encodeBill, encodeInvoice, saleId } from "./encode.js";
import { CLOSED, demand, hasCode, unsettled, VoucherError } from "./errors.js";
import { canBeSold } from "./history.js";
import type { Reservation } from "./holdings.js";
import { newNonce } from "./keys.js";
import { parsePayment } from "./parse.js";
import { type Bill, INVOICE_ROUNDS, type Payment } from "./payment.js";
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

  constructor(core: Core, latest: CertifiedRound, price: Value, goods?: Value) {
    const [nonce, lastRound] = [newNonce(), latest.header.round + INVOICE_ROUNDS];
    this.#core = core;
    this.#offer = goods && core.holdings.reserve(goods, MAX_LEGS / 2, lastRound, canBeSold);
    const offered = this.#offer?.vouchers ?? [];
    this.#bill = { nonce, lastRound, payee: core.keys.receiver(nonce), price, goods: goods?.amount ?? 0, offered };
    this.id = saleId(this.#bill);
    const checkpoint = Reader.whole(latest.checkpoint, "checkpoint", readCheckpoint);
    // It need not outlast a certifier.
    this.invoice = encodeInvoice(this.#bill, { ...checkpoint, votes: checkpoint.votes.slice(0, QUORUM) });
  }

  /**
   * Checks a payment, submits it, and waits for the deal's end. Release the goods if it resolves, which
   * it does once for a sale. It makes no difference if the payer has submitted the payment too.
   *
   * After "unsettled", call it again with the same payment. After "aborted", the payer may try another,
   * unless one was declined meanwhile.
   */
  async collect(payment: Uint8Array, options: CallOptions = {}): Promise<void> {
    const core = this.#core;
    const p = parsePayment(payment);
    demand(equalBytes(encodeBill(p.bill), encodeBill(this.#bill)), "foreign", "the payment is for another invoice");
    // From here on a failure says nothing of the deal, which the payer or an earlier call may have submitted.
    await core.prover.checkPayment(p, p.paid, options).catch((error) => {
      if (hasCode(error, "counterfeit")) throw error;
      unsettled(error);
    });
    const { payload } = p.deal;
    if (!this.#cancelled && !this.#paidBy) this.#taken ??= payload;
    if (this.#taken !== payload) return this.#decline(p, options);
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

  /** Unless it is a swap, the payer can still commit it. Only this wallet could spend the price, so it keeps watch. */
  async #decline(p: Payment, options: CallOptions): Promise<never> {
    if (!this.#offer && p.deal.payload !== this.#paidBy) {
      this.#cancelled = true; // it may be refunded, so it must not get the goods if the other payment aborts
      await enter(this.#core, p, options).catch(unsettled);
    }
    throw new VoucherError("closed", CLOSED);
  }

  #release(): void {
    if (this.#offer) this.#core.holdings.reservations.delete(this.#offer);
  }
}
