import type { CallOptions } from "../client/options.js";
import type { Hash } from "../verify/bytes.js";
import { accountIn } from "./account.js";
import { type Core, latest } from "./core.js";
import { demand, hasCode, unsettled, VoucherError } from "./errors.js";
import { parseBatch, parseLinkBatch, parsePayment } from "./parse.js";
import { cover } from "./payment.js";
import { checkInTime, checkPayment, committedIn } from "./prover.js";
import { Kind } from "./records.js";
import { load, named, throwAny } from "./shelf.js";
import { checkIssuer, sameTerms, type Terms } from "./terms.js";

/** An issuer's account of the vouchers on some terms. `redeemed` and `unredeemed` add up to what it has issued. */
export interface Tally {
  /** What is owed, by account. A sum of amounts may be more than a number can hold. */
  readonly redeemed: Map<string, bigint>;
  /** What is left of each voucher, if anything, by serial, whoever holds it. A link that was taken back stays here. */
  readonly unredeemed: Map<string, number>;
  /** The reports that were not credited in full, by their place in the list. Give an "unsettled" one again. */
  readonly refused: Map<number, VoucherError>;
  /** What was certified at the lapse or later, by account. */
  readonly late: Map<string, bigint>;
  /** What the books never issued, or was more than was left of its serial, by account. */
  readonly unissued: Map<string, bigint>;
  /** Set if a batch cannot be read. `unredeemed` then lacks it, and reports that may be of it are refused as "unsettled". */
  readonly damaged?: VoucherError;
}

export async function tally(core: Core, terms: Terms, reports: readonly Uint8Array[], options: CallOptions) {
  checkIssuer(terms, core.keys.issuer);
  const { issued, damaged } = await readBooks(core, terms, options);
  const t: Tally = {
    redeemed: new Map(),
    unredeemed: new Map(issued),
    refused: new Map(),
    late: new Map(),
    unissued: new Map(),
    ...(damaged && { damaged }),
  };
  const counted = new Map<Hash, VoucherError | undefined>();
  for (const [i, data] of reports.entries()) {
    try {
      const report = await checkReport(core, terms, data, options);
      if (damaged && report.paid.some(({ serial }) => !issued.has(serial))) unsettled(damaged);
      const { payload } = report.deal;
      if (!counted.has(payload)) counted.set(payload, count(t, issued, report));
      const refusal = counted.get(payload);
      if (refusal) t.refused.set(i, refusal);
    } catch (error) {
      if (!(error instanceof VoucherError)) throw error;
      if (error.code === "unsettled") await latest(core, options); // it fails alone, unless the network is out of reach
      t.refused.set(i, error);
    }
  }
  return t;
}

/** The amount with which each serial on some terms was issued, as a voucher or as a link. */
async function readBooks({ holdings }: Core, terms: Terms, options: CallOptions) {
  const own = await holdings.look(options);
  const batches = await load([own], named([own], Kind.issued), parseBatch, options);
  const linked = await load([own], named([own], Kind.links), parseLinkBatch, options);
  const problems = await own.problems();
  throwAny(problems.filter((problem) => !hasCode(problem, "damaged")));
  const issued = new Map<string, number>();
  for (const { value, serials } of batches.values()) {
    if (sameTerms(value, terms)) for (const serial of serials) issued.set(serial, value.amount);
  }
  for (const { value, id, count } of linked.values()) {
    if (!sameTerms(value, terms)) continue;
    for (let i = 0; i < count; i++) issued.set(id + i.toString(16).padStart(8, "0"), value.amount);
  }
  return { issued, damaged: problems[0] as VoucherError | undefined };
}

async function checkReport(core: Core, terms: Terms, report: Uint8Array, options: CallOptions) {
  const p = parsePayment(report);
  const account = accountIn(p.bill.payee);
  const plain = p.bill.offered.length === 0 && sameTerms(p.bill.price, terms);
  demand(account && plain, "foreign", "it is not a payment to an account on these terms");
  await checkPayment(core, p, p.paid, options);
  await committedIn(core, p.deal, options);
  const lapsed = await checkInTime(core, p, options).catch((error: VoucherError) => {
    if (hasCode(error, "lapsed")) return error;
    throw error;
  });
  return { ...p, account, lapsed: lapsed ?? undefined };
}

/**
 * Returns why a report is not credited in full. It judges each voucher alone, since a shop cannot tell
 * which the books lack. A late payment draws on no serial, so it displaces none that was in time.
 */
function count(t: Tally, issued: ReadonlyMap<string, number>, report: Awaited<ReturnType<typeof checkReport>>) {
  const { bill, paid, account, lapsed } = report;
  let unissued = bill.price.amount;
  for (const [{ serial, first }, share] of cover(bill.price, paid)) {
    // The issuer's signature does not show that its books issued a voucher: the seed may have been used elsewhere.
    const left = t.unredeemed.get(serial);
    if (!left || first.value.amount > (issued.get(serial) ?? 0)) continue;
    const covered = Math.min(share, left);
    unissued -= covered;
    add(lapsed ? t.late : t.redeemed, account, covered);
    if (lapsed) continue;
    if (covered < left) t.unredeemed.set(serial, left - covered);
    else t.unredeemed.delete(serial);
  }
  if (unissued === 0) return lapsed;
  add(t.unissued, account, unissued);
  return new VoucherError("unissued", `${unissued} of ${bill.price.amount}; the seed has been used with another store`);
}

function add(totals: Map<string, bigint>, account: string, amount: number): void {
  totals.set(account, (totals.get(account) ?? 0n) + BigInt(amount));
}
