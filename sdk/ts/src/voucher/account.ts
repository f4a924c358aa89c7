// A report is a payment to an owner that is no key: a zero byte, and the name of an account
// with the issuer. Nobody can spend that, and nobody else can claim the report as theirs.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { join, toHex } from "../verify/bytes.js";
import { demand } from "./errors.js";
import { decodeText, isPlain } from "./terms.js";

export function accountIn(payee: string): string | undefined {
  const name = /^00.{64}$/.test(payee) && decodeText(join(payee.slice(2)))?.replace(/\0+$/, "");
  return name && isPlain(name) ? name : undefined;
}

export function accountOwner(account: string): string {
  const payee = isPlain(account) && `00${toHex(utf8ToBytes(account)).padEnd(64, "0")}`;
  demand(payee && accountIn(payee) === account, "malformed", "an account is 1 to 32 bytes of text");
  return payee;
}
