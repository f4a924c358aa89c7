import type { CallOptions } from "../client/options.js";
import { accountIn, accountOwner } from "./account.js";
import { type Core, latest } from "./core.js";
import { encodePayment } from "./encode.js";
import { demand, hasCode, VoucherError } from "./errors.js";
import { type History, hasRoom, LONG_HISTORY, outlasts, type Step } from "./history.js";
import { byId, worth } from "./holdings.js";
import { isRateLimit } from "./inquiry.js";
import { newNonce } from "./keys.js";
import { pay } from "./pay.js";
import { invoiceRounds } from "./payment.js";
import { drive } from "./settle.js";
import { amountOf, checkAhead, MAX_AMOUNT, MAX_LEGS, type Terms } from "./terms.js";

export async function redeem(core: Core, terms: Terms, account: string, options: CallOptions) {
  const payee = accountOwner(account);
  const reports: Uint8Array<ArrayBuffer>[] = [];
  const { holdings } = core;
  const free = holdings.free(terms).sort((a, b) => a.cost - b.cost || byId(a, b));
  // A deal of several vouchers that the token's quota cuts short aborts, having used the quota up and lengthened their
  // histories. A deal of one cannot be cut short. So a voucher goes alone if it has come back from a redemption, and
  // all do after a call that the token has failed.
  const cameBack = (last?: Step) => last?.side === "refund" && accountIn(last.deal.parties.payee);
  const goesAlone = ({ steps }: History) => holdings.overLimit || cameBack(steps.at(-1));
  const alone = free.filter((h) => hasRoom(h) && goesAlone(h));
  const together = free.filter((h) => hasRoom(h) && !goesAlone(h));
  for (let width = 1; alone.length + together.length > 0; width = Math.min(2 * width, MAX_LEGS)) {
    const deals =
      alone.length > 0 ? alone.splice(0, width).map((h) => [h]) : [together.splice(0, mostInOneDeal(together))];
    const failures = [];
    for (const made of await Promise.allSettled(deals.map((some) => redeemOnce(core, payee, some, options)))) {
      if (made.status === "rejected") failures.push(made.reason);
      else if (made.value) reports.push(made.value);
    }
    holdings.overLimit ||= failures.some((error) => isRateLimit(error?.cause));
    if (failures.length > 0) throw failureOf(failures, reports.length);
  }
  if (reports.length > 0) holdings.overLimit = false;
  demand(free.every(hasRoom), "too_large", LONG_HISTORY);
  return reports;
}

/** Speaks for the whole call. "aborted" says that nothing was paid, so it stands only if that is true of every deal. */
function failureOf(failures: readonly Error[], committed: number): unknown {
  const other = failures.find((error) => !hasCode(error, "aborted"));
  if (other || committed === 0) return other ?? failures[0];
  const problem = `${committed} of its deals have committed, and one has aborted: redeem the rest`;
  return new VoucherError("unsettled", problem, { cause: failures.find((error) => error.cause)?.cause });
}

/** Counts the first vouchers that fit a deal, and could still be redeemed if it aborted. */
function mostInOneDeal(vouchers: readonly History[]): number {
  let [count, total] = [0, 0];
  for (const h of vouchers.slice(0, MAX_LEGS)) {
    total += h.value.amount;
    if (total > MAX_AMOUNT || !outlasts(h, count + 1)) break;
    count++;
  }
  return Math.max(count, 1);
}

/** Makes one deal of those of some vouchers that are still free, if any is. */
async function redeemOnce(core: Core, payee: string, some: readonly History[], options: CallOptions) {
  const { holdings } = core;
  const lastRound = (await latest(core, options)).header.round + invoiceRounds(core.client.network);
  const locked = holdings.locked();
  const vouchers = some.filter(({ id }) => holdings.held.has(id) && !locked.has(id));
  if (!vouchers[0]) return undefined;
  checkAhead(vouchers[0].value, core.proved.date);
  const [reservation, price] = [{ vouchers, lastRound }, amountOf(vouchers[0].value, worth(vouchers))];
  holdings.reservations.add(reservation);
  const p = await pay(
    core,
    { nonce: newNonce(), lastRound, payee, price, goods: 0n, offered: [] },
    reservation,
    options,
  );
  await drive(core, p, p.spends, options);
  return encodePayment(p);
}
