import type { Client } from "../client/client.js";
import type { CallOptions, LookupOptions } from "../client/options.js";
import { UnavailableError } from "../client/result.js";
import { type Bundle, MAX_BUNDLE_STATES } from "../verify/bundle.js";
import type { Hash } from "../verify/bytes.js";
import { isUsableOwner } from "../verify/owner.js";
import { type Spend, stateId, verifySpend } from "../verify/spend.js";
import { type Deal, Facts } from "./deal.js";
import { demand } from "./errors.js";
import { type History, restsOn } from "./history.js";
import type { Payment } from "./payment.js";
import { checkStatement, checkStep } from "./verify.js";

/** How many of the client's timeouts a bundle may wait. A phone's token earns a full one in 32 s, which is over two. */
const RATE_LIMIT_TRIES = 4;

/** Learns facts from the network. It knows nothing of any wallet. */
export class Prover {
  readonly #client: Client;

  constructor(client: Client) {
    this.#client = client;
  }

  /** In turn, as a gateway cuts off a caller that keeps asking far beyond its rate. */
  async *bundles(ids: readonly Hash[], options: LookupOptions): AsyncGenerator<Bundle, void> {
    for (let at = 0; at < ids.length; at += MAX_BUNDLE_STATES) {
      yield await this.#bundle(ids.slice(at, at + MAX_BUNDLE_STATES), options);
    }
  }

  /** Adds what the network says of some states to the facts. */
  async prove(known: Facts, ids: readonly Hash[], options: LookupOptions): Promise<Facts> {
    for await (const { states } of this.bundles(ids, options)) known.add(...states);
    return known;
  }

  /** It fetches a bundle only when it gets to a deal that needs it, so a long history that is made up costs one call. */
  async checkHistories(histories: readonly History[], options: CallOptions): Promise<void> {
    const [known, ahead] = [new Facts(), restsOn(histories)];
    for (const history of histories) {
      checkStatement(this.#client.network.id, history);
      for (const step of history.steps) {
        // A bundle holds more states than a deal has legs.
        if (step.deal.ids.some((id) => id === ahead[0])) {
          await this.prove(known, ahead.splice(0, MAX_BUNDLE_STATES), options);
        }
        checkStep(known, step);
      }
    }
  }

  /** Checks the payer's signatures, and the histories of some of the inputs. */
  async checkPayment({ spends }: Payment, inputs: readonly History[], options: CallOptions): Promise<void> {
    const signed = spends.every((spend) => isUsableOwner(spend.owner) && verifySpend(this.#client.network.id, spend));
    demand(signed, "counterfeit", "a voucher's owner did not sign this payment, or signed it for another network");
    await this.checkHistories(inputs, options);
  }

  /** Sends spends, again each round if need be, until the deal is decided. */
  async decide(deal: Deal, spends: readonly Spend[], options: CallOptions): Promise<Facts> {
    const known = new Facts();
    while (!deal.decide(known)) {
      const unsent = spends.filter(({ owner, source }) => !known.spent.has(stateId(owner, source)));
      await Promise.all(unsent.map((spend) => this.#send(known, spend, options))); // at once, to share a round
      if (!deal.decide(known)) await this.#watch(known, deal, options);
    }
    return known;
  }

  async #send(known: Facts, spend: Spend, options: CallOptions): Promise<void> {
    const result = await this.#client.spend(spend, options);
    if (result.outcome === "certified" || result.outcome === "conflict") known.add({ ...result, outcome: "spent" });
    else if (result.outcome !== "expired" && result.refusal === "unauthorized") {
      throw new UnavailableError(result.reason, result.refusal);
    }
  }

  /**
   * Waits a round for news of an undecided deal. Each state costs one of a phone's two requests a second, so it asks about
   * one unspent leg, and about the rest only once that is spent or out of time. The deal cannot commit without that leg.
   */
  async #watch(known: Facts, { ids, parties }: Deal, options: CallOptions): Promise<void> {
    const [first = "", ...rest] = ids.filter((id) => !known.spent.has(id));
    await this.prove(known, [first], { ...options, minRound: known.unspentAt(first) + 1 });
    if (known.isOpen(first, parties.lastRound)) return;
    await this.prove(known, rest, { ...options, minRound: known.unspentAt(first) });
  }

  async #bundle(ids: readonly Hash[], options: LookupOptions): Promise<Bundle> {
    for (let tries = 1; ; tries++) {
      try {
        return await this.#client.prove(ids, options);
      } catch (error) {
        const limited = error instanceof UnavailableError && error.refusal === "rate limited";
        if (!limited || tries === RATE_LIMIT_TRIES) throw error;
      }
    }
  }
}
