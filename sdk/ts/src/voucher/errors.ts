import { messageOf } from "../client/result.js";

export type VoucherErrorCode =
  // About what another party sent. Nothing was signed or spent, unless a payment to an account was certified too late.
  | "malformed"
  | "too_large"
  | "foreign" // of another issuer, terms, sale or wallet
  | "counterfeit" // a signature or a history is false
  | "lapsed"
  // About a payment.
  | "funds" // the vouchers that are free do not cover the amount
  | "aborted" // final: nothing has changed hands, or ever will, by this payment
  | "unsettled" // it may yet go either way: call again
  | "closed" // the sale takes no payment now, and no goods are due
  // About a link or a pass.
  | "claimed" // final: another wallet was first, or the link was taken back
  | "used" // the pass has been admitted before
  // About a report.
  | "unissued" // the issuer's seed signed for some of it, and its books never issued that
  // About a store.
  | "damaged"; // a record cannot be read. It is left there, unless a sound copy can replace it

export class VoucherError extends Error {
  override name = "VoucherError";
  readonly code: VoucherErrorCode;

  constructor(code: VoucherErrorCode, message: string, options?: ErrorOptions) {
    super(`${code}: ${message}`, options);
    this.code = code;
  }
}

export function demand(condition: unknown, code: VoucherErrorCode, problem: string): asserts condition {
  if (!condition) throw new VoucherError(code, problem);
}

export function hasCode(error: unknown, code: VoucherErrorCode): boolean {
  return error instanceof VoucherError && error.code === code;
}

export function causedBy(code: VoucherErrorCode, cause: unknown): VoucherError {
  return new VoucherError(code, messageOf(cause), { cause });
}

/** For a failure that says nothing of how a deal ends. */
export function unsettled(cause: unknown): never {
  throw causedBy("unsettled", cause);
}

export const ABORTED = "the deal has failed, and nothing was paid";
export const CLOSED = "the sale is paid, cancelled or busy with another payment";
export const UNDECIDED = "the deal has not ended yet";
