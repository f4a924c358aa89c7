import { Domain, hashIn } from "../verify/bytes.js";
import type { Spend } from "../verify/spend.js";
import { Deal, GUARD_SHARE } from "./deal.js";
import { demand } from "./errors.js";
import { type History, hasRoom, LONG_HISTORY, outlasts } from "./history.js";
import { amountOf, checkAhead, checkLapse, encodeOwner, sameTerms, type Value } from "./terms.js";

/** How long an invoice can be paid, and so how long an abandoned payment locks its vouchers: a minute, and 60 rounds at least. */
export function invoiceRounds({ roundMs }: { readonly roundMs: number }): number {
  return Math.ceil(60_000 / Math.min(roundMs, 1000));
}

/** The part of an invoice that its payment repeats. */
export interface Bill {
  /** Each party derives its key for the deal from its seed and this. */
  readonly nonce: string;
  readonly lastRound: number;
  readonly payee: string;
  readonly price: Value;
  /** How much of the offered vouchers the payer gets. In an earlier release's record it may be over MAX_AMOUNT. */
  readonly goods: bigint;
  readonly offered: readonly History[];
}

/** A payer's answer to a bill. Its message names no outputs: both parties work the deal out from it. */
export interface Payment {
  readonly bill: Bill;
  readonly paid: readonly History[];
  /** Of `paid`, and then of the guard. A redemption has none, as no other device has its bill, nor an earlier release's payment. */
  readonly spends: readonly Spend[];
  readonly deal: Deal;
}

export function goodsOf({ offered: [first], goods }: Bill): Value | undefined {
  return first && amountOf(first.value, Number(goods));
}

/**
 * What both parties ask of a deal of so many legs before they enter it: that
 * nothing in it has lapsed, and that it leaves each of some inputs fit to be redeemed.
 */
export function checkTrade({ price, offered }: Bill, inputs: readonly History[], legs: number, dateMs: number): void {
  for (const terms of [price, ...offered.map((h) => h.value)]) {
    checkLapse(terms);
    checkAhead(terms, dateMs);
  }
  const fit = inputs.every((h) => outlasts(h, legs));
  demand(fit, "too_large", LONG_HISTORY);
}

/** The vouchers in the order of the deal's legs. */
export const inputsOf = ({ paid, bill }: Payment) => [...paid, ...bill.offered];

/** Works out the deal. */
export function plan(
  bill: Bill,
  payer: string,
  paid: readonly History[],
  guard?: Pick<Spend, "owner" | "source">,
): Deal {
  const deal = new Deal({ ...bill, payer }, [
    ...cover(bill.price, paid).map(([h, part]) => ({ id: h.id, share: BigInt(part) })),
    ...coverGoods(bill).map(([h, part]) => ({ id: h.id, share: BigInt(h.value.amount - part) })),
    ...(guard ? [{ id: hashIn(Domain.stateId, encodeOwner(guard.owner), guard.source), share: GUARD_SHARE }] : []),
  ]);
  demand(!deal.repeats, "malformed", "a voucher is listed twice");
  return deal;
}

/** What each voucher gives towards a value: all that it is worth, but for the last. */
export function cover(value: Value | undefined, vouchers: readonly History[], amount?: bigint): [History, number][] {
  let owed = amount ?? BigInt(value?.amount ?? 0);
  const parts = vouchers.map((h): [History, number] => {
    const other = `a voucher for "${h.value.text}" has another issuer, text or date than was asked for`;
    demand(value && sameTerms(h.value, value), "foreign", other);
    demand(hasRoom(h), "too_large", LONG_HISTORY);
    demand(owed > 0, "malformed", "it has more vouchers than the amount takes");
    const part = Math.min(Number(owed), h.value.amount);
    owed -= BigInt(part);
    return [h, part];
  });
  demand(owed === 0n, "malformed", `its vouchers are ${owed} short of ${value?.amount}`);
  return parts;
}

export const coverGoods = (bill: Bill) => cover(goodsOf(bill), bill.offered, bill.goods);
