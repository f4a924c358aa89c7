import { unpackBundle, verifyBundle } from "../verify/bundle.js";
import { type Hash, join } from "../verify/bytes.js";
import { InvalidError, UnknownEpochError } from "../verify/errors.js";
import { verifyOwner } from "../verify/spend.js";
import { ANY_AGE, type Verifier } from "../verify/verifier.js";
import { Facts } from "./deal.js";
import { causedBy, demand } from "./errors.js";
import { describe, type History, type Step, statement, type Voucher } from "./history.js";
import { parseVoucher, parsing } from "./parse.js";
import { checkIssuer, checkLapse } from "./terms.js";

/**
 * Checks what `Wallet.export` returned, offline: that it is this issuer's, has not lapsed, and has a true history.
 * After a NeedsRefreshError, export it again.
 *
 * That shows neither that the voucher is unspent, nor that whoever shows it owns it. Release goods only for a Sale.
 */
export function verifyVoucher(verifier: Verifier, issuer: string, voucher: Uint8Array): Voucher {
  const { history, bundles } = parseVoucher(voucher);
  checkIssuer(history.value, issuer);
  checkLapse(history.value);
  checkStatement(verifier.network.id, history);
  const known = new Facts();
  for (const bundle of bundles) {
    parsing(() => unpackBundle(bundle));
    try {
      // An "unspent" counts only as of a deal's last round, and that stays true.
      known.add(...verifyBundle(verifier, bundle, ANY_AGE).states);
    } catch (error) {
      throw isForgery(error) ? causedBy("counterfeit", error) : error;
    }
  }
  for (const step of history.steps) checkStep(known, step);
  return describe(history);
}

/** Whether a certificate is false, and not just from a committee that is too old or too new for the verifier. */
export const isForgery = (error: unknown) => error instanceof InvalidError && !(error instanceof UnknownEpochError);

export function checkStatement(network: Hash, { first, signature }: History): void {
  const signed = verifyOwner(first.value.issuer, statement(network, first), join(signature));
  demand(signed, "counterfeit", "the issuer did not sign this voucher, or signed it for another network");
}

export const UNPROVED = "the proofs do not bear out a deal in a voucher's history";

export function checkStep(known: Facts, { deal, input, side }: Step): void {
  demand(deal.yields(known, input, side), "counterfeit", UNPROVED);
}
