// Checks what other parties send against the network.

import type { CallOptions } from "../client/options.js";
import { isUsableOwner } from "../verify/owner.js";
import { verifySpend } from "../verify/spend.js";
import type { Core } from "./core.js";
import { demand, unsettled } from "./errors.js";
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
