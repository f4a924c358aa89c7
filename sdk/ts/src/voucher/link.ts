// A link is a voucher together with the secret that owns it. A claim is a deal in which the link pays a bill of the
// claimant's. It has one leg and no guard, so it commits once the link is bound to it, and an abort leaves the link as it was.

import { base64Decode } from "@bufbuild/protobuf/wire";
import type { CallOptions } from "../client/options.js";
import { fromHex, type Hash, toHex, ZERO_HASH } from "../verify/bytes.js";
import { type Core, latest } from "./core.js";
import { demand, hasCode, unsettled, VoucherError } from "./errors.js";
import { type History, newHistory } from "./history.js";
import { Inquiry } from "./inquiry.js";
import { Keys } from "./keys.js";
import { message, readNonce, readSignature, readValue } from "./parse.js";
import { type Bill, type Payment, plan } from "./payment.js";
import { dealTagIn, Kind, receiptIn } from "./records.js";
import { catchUp } from "./replay.js";
import { drive, enter } from "./settle.js";
import { checkAhead, checkLapse, hashFor, MAX_SIZE, NONCE_BYTES, type Value } from "./terms.js";
import { checkStatement } from "./verify.js";

/** What a link is worth. Anyone can make one with any text, so check it with `sameValue`. */
export interface Link extends Value {
  readonly serial: string;
}

function readLink(text: string) {
  demand(text.length <= MAX_SIZE, "too_large", `${text.length} characters cannot be a link`);
  const joined = text.replace(/\s/g, "");
  const [, ...parts] = joined.split("keelstone:");
  const encoded = parts.at(-1) ?? "";
  const problem =
    'a link is "keelstone:", and then only letters, digits, - and _; was all of it copied, and nothing more?';
  demand(/^[\w-]+$/.test(encoded) && encoded.length % 4 !== 1, "malformed", problem);
  // Another link may have lost its scheme or its end. "S1NM" is its magic.
  const another = /keelstone:S1NM|S1NM[\w-]{100}/.test(joined.replaceAll(`keelstone:${encoded}`, " "));
  demand(!another, "malformed", "the text has more than one link; give them one at a time");
  return message(base64Decode(encoded), "KSL", (r) => ({
    secret: readNonce(r),
    value: readValue(r),
    serial: readNonce(r),
    signature: readSignature(r),
  }));
}

/** Reads a link. It may follow an address of the issuer's own, and may have been broken over lines. */
export function parseLink(text: string): Link {
  const { value, serial } = readLink(text);
  return { ...value, serial };
}

/** A link's voucher, and the keys that own it. */
interface Opened {
  readonly voucher: History;
  readonly owner: Keys;
}

function open(network: Hash, text: string): Opened {
  const { secret, value, serial, signature } = readLink(text);
  const owner = new Keys(fromHex(hashFor("link", secret)), network);
  const voucher = newHistory(
    { value, serial, owner: owner.receiver(serial), nonce: serial, origin: ZERO_HASH },
    signature,
  );
  checkStatement(network, voucher);
  return { voucher, owner };
}

/** Only a claim's last round is free, so the wallet can find it again from the leaf. */
function claimsOf(keys: Keys, { voucher, owner }: Opened) {
  const nonce = toHex(keys.derive("claim", voucher.id).subarray(0, NONCE_BYTES));
  const [payee, payer] = [keys.receiver(nonce), owner.receiver(nonce)];
  return (lastRound: number) => {
    const bill: Bill = { nonce, lastRound, payee, price: voucher.value, goods: 0n, offered: [] };
    const deal = plan(bill, payer, [voucher]);
    const sign = async (): Promise<Payment> => ({
      bill,
      deal,
      paid: [voucher],
      spends: await owner.signLegs(deal, [voucher]),
    });
    return { payload: deal.payload, sign };
  };
}

/** How far ahead a claim's last round is, at any length of round. Every release's wallet looks just that far to find a claim again. */
const CLAIM_ROUNDS = 60;

export async function claim(core: Core, text: string, options: CallOptions): Promise<void> {
  const link = open(core.client.network.id, text);
  const [claimUntil, { id, value }] = [claimsOf(core.keys, link), link.voucher];
  let failure: unknown = new VoucherError("unsettled", "the claim was not certified in time");
  try {
    checkLapse(value);
    const round = await latest(core, options).catch(unsettled);
    checkAhead(value, core.proved.date);
    const p = await claimUntil(round.header.round + CLAIM_ROUNDS).sign();
    await enter(core, p, options).catch(unsettled);
    return await drive(core, p, p.spends, options);
  } catch (error) {
    if (hasCode(error, "lapsed")) failure = error;
    else if (!hasCode(error, "aborted")) throw error;
  }
  const inquiry = new Inquiry(core, options);
  await inquiry.survey([id], core.proved.round).catch(unsettled);
  const spent = inquiry.known.spent.get(id);
  if (!spent) throw failure;
  demand(spent.payload !== hashFor("takenback"), "claimed", "the link was taken back");
  const own = [claimUntil, claimsOf(core.keys.chipless(), link)] // the claim may be older than the chip
    .flatMap((until) => Array.from({ length: CLAIM_ROUNDS }, (_, i) => until(spent.round + i)))
    .find(({ payload }) => payload === spent.payload);
  if (own) await catchUp(core, inquiry, await own.sign(), options).catch(unsettled);
  else demand(await isStored(core, spent.payload, options).catch(unsettled), "claimed", "another wallet was first");
}

/** Only the device with a chip can work out its claim, so the others go by the store. */
async function isStored({ holdings, records }: Core, payload: Hash, options: CallOptions): Promise<boolean> {
  const [own, tag] = [await holdings.look(options), records.tag(payload)];
  const found = [...own.names]
    .map((name) => receiptIn(name) ?? name)
    .some((name) => dealTagIn(name) === tag && (name[0] === Kind.open || name[0] === Kind.committed));
  if (!found) own.demandMarkers();
  return found;
}
