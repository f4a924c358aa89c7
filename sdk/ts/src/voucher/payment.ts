import type { Spend } from "../verify/spend.js";
import { Deal } from "./deal.js";
import { demand } from "./errors.js";
import { type History, hasRoom, LONG_HISTORY } from "./history.js";
import { amountOf, sameTerms, type Value } from "./terms.js";

/** How long an invoice can be paid, and so how long an abandoned payment locks its vouchers. */
export const INVOICE_ROUNDS = 60;

/** The part of an invoice that its payment repeats. */
export interface Bill {
  /** Each party derives its key for the deal from its seed and this. */
  readonly nonce: string;
  readonly lastRound: number;
  readonly payee: string;
  readonly price: Value;
  /** How much of the offered vouchers the payer gets. */
  readonly goods: number;
  readonly offered: readonly History[];
}

/** A payer's answer to a bill. Its message names no outputs: both parties work the deal out from it. */
export interface Payment {
  readonly bill: Bill;
  readonly paid: readonly History[];
  /** Of `paid`. */
  readonly spends: readonly Spend[];
  readonly deal: Deal;
}

export function goodsOf({ offered: [first], goods }: Bill): Value | undefined {
  return first && amountOf(first.value, goods);
}

/** The vouchers in the order of the deal's legs. */
export const inputsOf = ({ paid, bill }: Payment) => [...paid, ...bill.offered];

/** Works out the deal. */
export function plan(bill: Bill, payer: string, paid: readonly History[]): Deal {
  const deal = new Deal({ ...bill, payer }, [
    ...cover(bill.price, paid).map(([h, part]) => ({ id: h.id, share: BigInt(part) })),
    ...cover(goodsOf(bill), bill.offered).map(([h, part]) => ({ id: h.id, share: BigInt(h.value.amount - part) })),
  ]);
  demand(!deal.repeats, "malformed", "a voucher is listed twice");
  return deal;
}

/** What each voucher gives towards a value: all that it is worth, but for the last. */
export function cover(value: Value | undefined, vouchers: readonly History[]): [History, number][] {
  let owed = value?.amount ?? 0;
  const parts = vouchers.map((h): [History, number] => {
    const other = `a voucher for "${h.value.text}" has another issuer, text or date than was asked for`;
    demand(value && sameTerms(h.value, value), "foreign", other);
    demand(hasRoom(h), "too_large", LONG_HISTORY);
    demand(owed > 0, "malformed", "it has more vouchers than the amount takes");
    const part = Math.min(owed, h.value.amount);
    owed -= part;
    return [h, part];
  });
  demand(owed === 0, "malformed", `its vouchers are ${owed} short of ${value?.amount}`);
  return parts;
}
