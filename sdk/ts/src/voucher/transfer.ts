// Vouchers and payments that leave or enter a wallet outside a sale.

import type { CallOptions } from "../client/options.js";
import { encodeBundle } from "../verify/bundle.js";
import { type Hash, parseHash } from "../verify/bytes.js";
import type { Core } from "./core.js";
import { Facts } from "./deal.js";
import { encodeVoucher } from "./encode.js";
import { demand, UNDECIDED, unsettled, VoucherError } from "./errors.js";
import { type History, spendsIn } from "./history.js";
import { Inquiry } from "./inquiry.js";
import { maxBundles, parsePayment, parseVoucher } from "./parse.js";
import { inputsOf, type Payment } from "./payment.js";
import { checkHistories, checkPayment } from "./prover.js";
import { isRelabelled } from "./receipts.js";
import { catchUp } from "./replay.js";
import { isOver, proceeds } from "./settle.js";
import { readStore } from "./sync.js";
import { UNPROVED } from "./verify.js";

export async function exportVoucher(core: Core, id: Hash, options: CallOptions): Promise<Uint8Array<ArrayBuffer>> {
  const history = core.holdings.held.get(parseHash(id, "the voucher's ID"));
  demand(history, "foreign", `this wallet holds no voucher ${id}`);
  const ids = await restsOn(new Inquiry(core, options), history).catch(unsettled);
  // Answers that are older than a deal would have verifyVoucher call the voucher counterfeit.
  for (const confirmed of [false, true]) {
    const [inquiry, bundles] = [new Inquiry(core, options), [] as Uint8Array[]];
    try {
      for await (const bundle of inquiry.bundles(ids, { confirmed })) bundles.push(encodeBundle(bundle));
    } catch (error) {
      unsettled(error);
    }
    const fits = bundles.length <= maxBundles(history);
    demand(fits, "too_large", "the token allows too few states in a bundle for this history");
    const proved = history.steps.every(({ deal, input, side }) => deal.yields(inquiry.known, input, side));
    if (proved) return encodeVoucher(history, bundles);
  }
  throw new VoucherError("counterfeit", UNPROVED);
}

/** The fewest states whose proofs bear a history out. */
async function restsOn(inquiry: Inquiry, { steps }: History): Promise<Hash[]> {
  const ids = new Set(steps.flatMap(spendsIn));
  for (const { deal } of steps.filter(({ side }) => side === "refund")) {
    await inquiry.recall(deal).findAbort(deal);
    const shows = deal.ids.find((id) => deal.decide(new Facts().copy(inquiry.known, id)) === "aborted");
    if (shows) ids.add(shows);
  }
  return [...ids];
}

export async function importVoucher(core: Core, data: Uint8Array, options: CallOptions): Promise<void> {
  const { history } = parseVoucher(data);
  const own = core.keys.owns(history.owner, history.nonce);
  demand(own, "foreign", "the voucher is another wallet's; have it pay an invoice");
  await checkHistories(core, [history], options);
  await core.holdings.admit(new Inquiry(core, options), [history], options).catch(unsettled);
}

/** It only looks on. Anyone can make up a bill in this wallet's name, so it signs, sends and locks nothing. */
export async function importPayment(core: Core, data: Uint8Array, options: CallOptions): Promise<void> {
  const p = parsePayment(data);
  const isParty = core.keys.rolesIn(p).payee || core.keys.ownLegs(p).length > 0; // anyone can name it as the payer
  demand(isParty, "foreign", "the payment is between other wallets");
  demand(!isRelabelled(core, p.bill), "foreign", "the payment's bill offers vouchers that are not this wallet's");
  await checkPayment(core, p, inputsOf(p), options);
  await readStore(core, options).catch(unsettled);
  const own = core.holdings.open.get(p.deal.payload); // which has the true bill
  const inquiry = new Inquiry(core, options);
  if (!own && (await givesNothing(core, inquiry, p))) return;
  demand(await catchUp(core, inquiry, own ?? p, options).catch(unsettled), "unsettled", UNDECIDED);
}

/**
 * Whether another's payment is proved to have aborted, with no refund for
 * this wallet. It gets no receipt, as a stranger can make any number.
 */
async function givesNothing(core: Core, inquiry: Inquiry, p: Payment): Promise<boolean> {
  const [{ keys }, { known }] = [core, inquiry];
  if (p.paid.some((h) => keys.owns(h.owner, h.nonce))) return false;
  await inquiry.standing(p.deal, keys.ownLegs(p)).catch(() => {}); // `catchUp` asks again about what is still unknown
  return p.deal.decide(known) === "aborted" && isOver(core, p, known) && proceeds(core, p, known).length === 0;
}
