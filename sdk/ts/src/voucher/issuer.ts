import type { CallOptions } from "../client/options.js";
import { join, ZERO_HASH } from "../verify/bytes.js";
import type { Core } from "./core.js";
import { encodeVoucher } from "./encode.js";
import { newNonce } from "./keys.js";
import { parseVoucher } from "./parse.js";
import { each, Kind } from "./records.js";
import { checkIssuer, checkTradable, encodeValue, type Value } from "./terms.js";

/** The most vouchers that one call issues, so that their serials fit a record. */
export const MAX_ISSUE = 100_000;

export async function issue(core: Core, given: Value, count: number, options: CallOptions): Promise<string[]> {
  const { keys, records, holdings } = core;
  const value = checkTradable(given);
  checkIssuer(value, keys.issuer);
  if (!Number.isInteger(count) || count < 1 || count > MAX_ISSUE) {
    throw new RangeError(`one call issues 1 to ${MAX_ISSUE} vouchers, not ${count}`);
  }
  const serials = Array.from({ length: count }, newNonce);
  // The serials go first, so that a tally knows of every voucher that exists.
  const batch = join(encodeValue(value), serials.join(""));
  await records.put(Kind.issued + records.tag(batch), batch, options);
  await each(serials, options, (nonce) => {
    const state = { value, serial: nonce, owner: keys.receiver(nonce), nonce, origin: ZERO_HASH };
    return holdings.keep([keys.vouchFor(state)], options);
  });
  return serials;
}

export async function restate(
  { keys, prover }: Core,
  voucher: Uint8Array,
  options: CallOptions,
): Promise<Uint8Array<ArrayBuffer>> {
  const { history } = parseVoucher(voucher);
  checkIssuer(history.value, keys.issuer);
  await prover.checkHistories([history], options);
  return encodeVoucher(keys.vouchFor(history));
}
