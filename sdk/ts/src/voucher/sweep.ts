// A stranger can make any number of payments that abort, for nothing. A payee keeps their receipts only because one
// may be the last record of a refund. So a receipt goes once its deal has left no refund that is unspent, and a
// stranger keeps no more of them there than it has vouchers. It needs no marker: a copy that comes back goes again.

import { within } from "../time.js";
import type { Core, Reconciliation } from "./core.js";
import { Detour } from "./detour.js";
import { after } from "./history.js";
import { Inquiry } from "./inquiry.js";
import { parseStoredPayment } from "./parse.js";
import { inputsOf, type Payment } from "./payment.js";
import { dealTagIn, Kind } from "./records.js";
import { named, read } from "./shelf.js";

/** Bounds what strangers can add to a `sync`. */
const SWEEP_MS = 5000;
/** In place of the count of a receipt that the wallet needs for itself. */
const NEVER = Infinity;

/**
 * Deletes those receipts. It looks at each in the first call that sees it, the
 * second, the fourth and so on, so that refunds which nobody spends cost few lookups.
 */
export function sweep(r: Reconciliation): Promise<void> {
  const { holdings, stores, options } = r;
  return within(SWEEP_MS, options.signal, async (signal) => {
    for (const name of due(r)) {
      if (signal.aborted) return;
      const p = await read(stores, name, parseStoredPayment).catch(() => undefined); // what is not known is kept
      if (!p) continue;
      const inquiry = new Inquiry(r, { ...options, signal }, new Detour(r.client));
      inquiry.routine = r.allowance;
      const stranger = isStrangers(r, p);
      if (stranger && (await owesNothing(r, inquiry, p).catch(() => false))) await discard(r, name, p);
      // One that has committed came too late for the till's account.
      else if (!stranger || p.deal.decide(inquiry.known) === "committed") holdings.sweeps.set(name, NEVER);
      else holdings.sweeps.set(name, (holdings.sweeps.get(name) ?? 0) + 1);
    }
  });
}

/** Counts this call for the other receipts. It starts anywhere, so that a program which restarts gets round to all. */
function due({ holdings, stores }: Reconciliation): string[] {
  const isDue = (count: number) => Number.isInteger(Math.log2(count + 1));
  const counts = named(stores, Kind.aborted).map((name) => [name, holdings.sweeps.get(name) ?? 0] as const);
  holdings.sweeps = new Map(counts.map(([name, count]) => [name, isDue(count) ? count : count + 1]));
  const names = counts.filter(([, count]) => isDue(count)).map(([name]) => name);
  return names.splice(Math.floor(Math.random() * names.length)).concat(names);
}

/** Whether another seed has made a payment to this wallet. A payer needs its receipts, to pay no bill twice. */
function isStrangers({ keys }: Core, p: Payment): boolean {
  const { payer, payee } = keys.rolesIn(p);
  return payee && !payer && p.spends[p.paid.length]?.owner !== keys.guard(p.bill.nonce).publicKey;
}

/** Whether a deal is proved to have aborted, to bind no more vouchers, and to have only refunds that are spent. */
async function owesNothing({ holdings }: Core, inquiry: Inquiry, p: Payment): Promise<boolean> {
  const [{ known }, { deal }] = [inquiry.recall(p.deal), p];
  if (holdings.open.has(deal.payload)) return false;
  const isOpen = (id: string) => known.isOpen(id, p.bill.lastRound);
  await inquiry.all(deal.ids.filter(isOpen));
  if (deal.decide(known) !== "aborted" || inputsOf(p).some((h) => isOpen(h.id))) return false;
  const refunds = inputsOf(p).flatMap(
    (h) => (deal.yields(known, h.id, "refund") && after(h, deal, "refund")?.id) || [],
  );
  await inquiry.all(refunds);
  return known.notSpent(refunds).length === 0;
}

/** Deletes a deal from every store, and from memory, so that an old record of it is settled and swept afresh. */
async function discard({ holdings, records, stores }: Reconciliation, receipt: string, p: Payment): Promise<void> {
  for (const s of stores) await s.delete([records.openName(p), receipt].filter((name) => s.names.has(name)));
  for (const byName of [holdings.sweeps, holdings.claims]) byName.delete(receipt);
  for (const byTag of [holdings.finished, holdings.ended]) byTag.delete(dealTagIn(receipt));
}
