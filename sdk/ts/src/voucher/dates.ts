// A round's date is never far ahead, but may lag. While a certifier with a slow clock is needed, dates stand
// still until that clock has reached them, and then follow it. Counting rounds shows where to look for that. But changes of
// leader add rounds too, so only a standstill is evidence, and dates lag by no more than it lasted.

import type { CallOptions } from "../client/options.js";
import { MAX_CLOCK_LEAD_MS } from "../verify/verifier.js";
import type { Core } from "./core.js";
import { demand, unsettled } from "./errors.js";
import { checkLapse, lapsed, type Terms } from "./terms.js";

/** The count begins at rounds this far before the payment's, each twice as far as the last. */
const [NEAREST_COUNTED, FARTHEST_COUNTED] = [8, 2 ** 16];
const MAX_DATES = 2 ** 16;

type Calendar = Pick<Core, "client" | "dates">;

async function dateOf({ client, dates }: Calendar, round: number, options: CallOptions): Promise<number> {
  const date = dates.get(round) ?? (await client.round(round, options).catch(unsettled)).header.time;
  if (dates.size >= MAX_DATES) dates.clear();
  dates.set(round, date);
  return date;
}

/** The time that a number of rounds usually take. */
const spanMs = ({ client }: Calendar, rounds: number) => rounds * client.network.roundMs;

/** Throws "lapsed" unless a round was certified before some terms lapsed, or "unsettled" if that is not known yet. */
export async function checkRound(core: Calendar, terms: Terms, round: number, options: CallOptions): Promise<void> {
  const [at, lapse] = [await dateOf(core, round, options), terms.lapses * 1000];
  checkLapse(terms, at);
  if (Date.now() < lapse) return; // it is certified by now, so it is in time if now is
  for (let step = NEAREST_COUNTED; step <= Math.min(FARTHEST_COUNTED, round); step *= 2) {
    const earlier = Math.max((Math.floor(round / step) - 1) * step, 1); // a multiple, which other payments share
    const passed = spanMs(core, round - earlier);
    if (at + passed < lapse) continue; // too few, whatever its date
    // Dates of a sound network differ from the count too, but by less than they may be ahead.
    const hidesLapse = (lagMs: number) => lagMs > MAX_CLOCK_LEAD_MS && at + lagMs >= lapse;
    if (!hidesLapse((await dateOf(core, earlier, options)) + passed - at)) continue;
    if (hidesLapse(spanMs(core, await standstill(core, earlier, round, options)))) throw lagging(terms, round);
  }
  const stands = (await dateOf(core, round - 1, options)) >= at;
  if (stands && (await countFromLater(core, round, at, options)) >= lapse) throw lagging(terms, round);
}

/** The first round after `before`, and at most `last`, that meets a test which all later ones meet too. `last` is not tested. */
async function firstRound(before: number, last: number, meets: (round: number) => Promise<boolean>): Promise<number> {
  while (last - before > 1) {
    const middle = Math.floor((before + last) / 2);
    if (await meets(middle)) last = middle;
    else before = middle;
  }
  return last;
}

/** Looks where the dates between two rounds moved least, and returns for how many rounds they stood still there. */
async function standstill(core: Calendar, from: number, to: number, options: CallOptions): Promise<number> {
  const date = (round: number) => dateOf(core, round, options);
  const pace = async (a: number, b: number) => ((await date(b)) - (await date(a))) / (b - a);
  let [low, high] = [from, to];
  while (high - low > 1 && (await pace(low, high)) > 0) {
    const middle = Math.floor((low + high) / 2);
    if ((await pace(low, middle)) < (await pace(middle, high))) high = middle;
    else low = middle;
  }
  const still = await date(low);
  const first = await firstRound(from - 1, low, async (round) => (await date(round)) >= still);
  return (await firstRound(low, to + 1, async (round) => (await date(round)) > still)) - 1 - first;
}

/**
 * The latest that a round can have been certified, if it only repeats its parent's date.
 * Rounds may have paused before it for any time, so only the next date that moves can vouch for it.
 */
async function countFromLater(core: Calendar, round: number, at: number, options: CallOptions): Promise<number> {
  const newest = (await core.client.latest(options).catch(unsettled)).header.round;
  const problem = "the rounds' dates stand still, so they do not show yet whether the payment came before the lapse";
  demand((await dateOf(core, newest, options)) > at, "unsettled", problem);
  const moved = await firstRound(round, newest, async (later) => (await dateOf(core, later, options)) > at);
  return (await dateOf(core, moved, options)) - spanMs(core, moved - round);
}

const lagging = (terms: Terms, round: number) =>
  lapsed(terms, `; round ${round} has an earlier date, but the network's dates lagged then`);
