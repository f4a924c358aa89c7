// Checks what other parties send against the network.

import type { CallOptions } from "../client/options.js";
import { isUsableOwner } from "../verify/owner.js";
import { verifySpend } from "../verify/spend.js";
import { accountIn } from "./account.js";
import type { Core } from "./core.js";
import { checkRound } from "./dates.js";
import type { Deal } from "./deal.js";
import { ABORTED, demand, UNDECIDED, unsettled } from "./errors.js";
import { type History, spendsIn } from "./history.js";
import { Inquiry } from "./inquiry.js";
import type { Payment } from "./payment.js";
import { checkStatement, checkStep } from "./verify.js";

type Network = Pick<Core, "client" | "proved" | "priority">;

/**
 * It throws "unsettled" if the network does not say. It fetches a bundle only when
 * it gets to a deal that needs it, so a long history that is made up costs two calls.
 */
export async function checkHistories(core: Network, histories: readonly History[], options: CallOptions) {
  for (const history of histories) checkStatement(core.client.network.id, history);
  const [inquiry, steps] = [new Inquiry(core, options), histories.flatMap((h) => h.steps)];
  const { known } = inquiry;
  for (const { deal } of steps) inquiry.recall(deal);
  const ahead = [...new Set(steps.flatMap(spendsIn))];
  for (const step of steps) {
    if (known.notSpent(spendsIn(step)).length > 0) {
      await inquiry.next(known.notSpent(ahead)).catch(unsettled);
      await inquiry.allSpent(spendsIn(step)).catch(unsettled);
    }
    if (step.side === "refund" && known.spent.get(step.input)?.payload === step.deal.payload) {
      await inquiry.findAbort(step.deal).catch(unsettled);
    }
    checkStep(known, step);
  }
}

/** Checks the payer's signatures, and the histories of some of the inputs. */
export async function checkPayment(core: Network, p: Payment, inputs: readonly History[], options: CallOptions) {
  const signed = p.spends.every((spend) => isUsableOwner(spend.owner) && verifySpend(core.client.network.id, spend));
  demand(signed, "counterfeit", "a voucher's owner did not sign this payment, or signed it for another network");
  await checkHistories(core, inputs, options);
}

/** The round in which a deal's last leg was bound. It throws "aborted" or "unsettled" unless the deal has committed. */
export async function committedIn(core: Network, deal: Deal, options: CallOptions): Promise<number> {
  const inquiry = new Inquiry(core, options).recall(deal);
  await inquiry.allSpent(deal.ids).catch(unsettled);
  const decision = deal.decide(inquiry.known);
  demand(decision, "unsettled", UNDECIDED);
  demand(decision === "committed", "aborted", ABORTED);
  return Math.max(...deal.ids.map((id) => inquiry.known.spent.get(id)?.round ?? Infinity));
}

/**
 * Throws "lapsed" for a committed payment to an account that its issuer will not credit, as it came
 * too late. That goes by the round in which it committed, which no party and no gateway can choose.
 */
export async function checkInTime(core: Core, { bill, deal }: Payment, options: CallOptions): Promise<void> {
  if (!accountIn(bill.payee) || bill.price.lapses === 0) return;
  await checkRound(core, bill.price, await committedIn(core, deal, options), options);
}
