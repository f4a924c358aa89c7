// Vouchers and payments that leave or enter a wallet outside a sale.

import type { CallOptions } from "../client/options.js";
import { encodeBundle } from "../verify/bundle.js";
import { type Hash, parseHash } from "../verify/bytes.js";
import type { Core } from "./core.js";
import { Facts } from "./deal.js";
import { encodeVoucher } from "./encode.js";
import { demand, UNDECIDED, unsettled } from "./errors.js";
import { restsOn } from "./history.js";
import { parsePayment, parseVoucher } from "./parse.js";
import { inputsOf } from "./payment.js";
import { catchUp } from "./settle.js";

export async function exportVoucher(
  { holdings, prover }: Core,
  id: Hash,
  options: CallOptions,
): Promise<Uint8Array<ArrayBuffer>> {
  const history = holdings.held.get(parseHash(id, "the voucher's ID"));
  demand(history, "foreign", `this wallet holds no voucher ${id}`);
  const bundles = [];
  for await (const bundle of prover.bundles(restsOn([history]), options)) bundles.push(encodeBundle(bundle));
  return encodeVoucher(history, bundles);
}

export async function importVoucher({ keys, holdings, prover }: Core, data: Uint8Array, options: CallOptions) {
  const { history } = parseVoucher(data);
  demand(keys.owns(history.owner, history.nonce), "foreign", "the voucher is another wallet's; have it pay an invoice");
  await prover.checkHistories([history], options);
  const known = await prover.prove(new Facts(), [history.id], options);
  if (!known.spent.has(history.id)) await holdings.keep([history], options);
}

/** It only looks on. Anyone can make up a bill in this wallet's name, so it signs, sends and locks nothing. */
export async function importPayment(core: Core, data: Uint8Array, options: CallOptions): Promise<void> {
  const p = parsePayment(data);
  demand(core.keys.hasStake(p), "foreign", "the payment is between other wallets");
  await core.prover.checkPayment(p, inputsOf(p), options);
  demand(await catchUp(core, p, options).catch(unsettled), "unsettled", UNDECIDED);
}
