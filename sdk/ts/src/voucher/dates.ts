// A round's date is never far ahead, but may lag. While a certifier with a slow clock is needed, dates stand
// still until that clock has reached them, and then follow it. Rounds keep their pace, so counting them shows the lag.

import type { CallOptions } from "../client/options.js";
import { MAX_CLOCK_LEAD_MS } from "../verify/verifier.js";
import type { Core } from "./core.js";
import { demand, unsettled } from "./errors.js";
import { checkLapse, lapsed, type Terms } from "./terms.js";

/** The count begins at rounds this far before the payment's, each twice as far as the last. */
const [NEAREST_COUNTED, FARTHEST_COUNTED] = [8, 2 ** 16];
/** Allows for one round in so many that comes out of turn, as after a change of leader. */
const EXTRA_ROUNDS = 256;
const MAX_DATES = 2 ** 16;

type Calendar = Pick<Core, "client" | "dates">;

async function dateOf({ client, dates }: Calendar, round: number, options: CallOptions): Promise<number> {
  const date = dates.get(round) ?? (await client.round(round, options).catch(unsettled)).header.time;
  if (dates.size >= MAX_DATES) dates.clear();
  dates.set(round, date);
  return date;
}

/** The time that a number of rounds take at least. */
const spanMs = ({ client }: Calendar, rounds: number) =>
  (rounds - Math.floor(rounds / EXTRA_ROUNDS)) * client.network.roundMs;

/** Throws "lapsed" unless a round was certified before some terms lapsed, or "unsettled" if that is not known yet. */
export async function checkRound(core: Calendar, terms: Terms, round: number, options: CallOptions): Promise<void> {
  const [at, lapse] = [await dateOf(core, round, options), terms.lapses * 1000];
  checkLapse(terms, at);
  if (Date.now() < lapse) return; // it is certified by now, so it is in time if now is
  for (let step = NEAREST_COUNTED; step <= Math.min(FARTHEST_COUNTED, round); step *= 2) {
    const earlier = Math.max((Math.floor(round / step) - 1) * step, 1); // a multiple, which other payments share
    const passed = spanMs(core, round - earlier);
    if (at + passed < lapse) continue; // too few, whatever its date
    const counted = (await dateOf(core, earlier, options)) + passed;
    // Dates of a sound network differ from the count too, but by less than they may be ahead.
    if (counted - at > MAX_CLOCK_LEAD_MS && counted >= lapse) throw lagging(terms, round);
  }
  const stands = (await dateOf(core, round - 1, options)) >= at;
  if (stands && (await countFromLater(core, round, at, options)) >= lapse) throw lagging(terms, round);
}

/**
 * The latest that a round can have been certified, if it only repeats its parent's date.
 * Rounds may have paused before it for any time, so only the next date that moves can vouch for it.
 */
async function countFromLater(core: Calendar, round: number, at: number, options: CallOptions): Promise<number> {
  let [still, moved] = [round, (await core.client.latest(options).catch(unsettled)).header.round];
  const problem = "the rounds' dates stand still, so they do not show yet whether the payment came before the lapse";
  demand((await dateOf(core, moved, options)) > at, "unsettled", problem);
  while (moved - still > 1) {
    const middle = Math.floor((still + moved) / 2);
    if ((await dateOf(core, middle, options)) > at) moved = middle;
    else still = middle;
  }
  return (await dateOf(core, moved, options)) - spanMs(core, moved - round);
}

const lagging = (terms: Terms, round: number) =>
  lapsed(terms, `; round ${round} has an earlier date, but the network's dates lagged then`);
