// Makes a wallet's memory, store and backup agree. Any of them may be old or have
// gaps, so that a record is in one, or is not, proves nothing:
//
// - Every voucher is looked up. If it is spent it is deleted everywhere, and if not it is written everywhere. With no
//   answer it is backed up, but neither restored nor deleted. A store that it has left gets it as an unsure record.
// - All other records merge by union, also those of kinds that this release does not know.
//   One is deleted only from a store that has all that follows from it.

import type { CallOptions } from "../client/options.js";
import { Stop } from "../stop.js";
import { type Core, latest, type Reconciliation } from "./core.js";
import { Detour } from "./detour.js";
import { Inquiry } from "./inquiry.js";
import { finishBatches } from "./issuer.js";
import { parseStoredPayment, parseVoucher } from "./parse.js";
import { dealTagIn, each, isMarker, Kind, tagIn, voucherIn } from "./records.js";
import { readReceipts, replayReceipts } from "./replay.js";
import { settleOutbox } from "./settle.js";
import { isDamage, load, named, Shelf, throwAny, WithheldError } from "./shelf.js";
import { spread } from "./spread.js";
import type { Store } from "./store.js";
import { sweep } from "./sweep.js";

async function begin(core: Core, options: CallOptions): Promise<Reconciliation> {
  const own = await core.holdings.look(options);
  return { ...core, options, own, stores: [own], strays: new Map(), inquiry: new Inquiry(core, options) };
}

/** Takes in what the wallet's own store has, and changes nothing there. */
export async function readStore(core: Core, options: CallOptions): Promise<void> {
  const r = await begin(core, options);
  await read(r);
  throwAny(await r.own.problems((problem) => isDamage(problem) || problem instanceof WithheldError));
}

/** After a failure it still does all that it can. It returns how many deals are open. */
export async function reconcile(core: Core, backup: Store | undefined, options: CallOptions): Promise<number> {
  const { holdings } = core;
  let behind: boolean;
  try {
    behind = await reconcileOnce(core, backup, options).catch((error) => {
      if (!(error instanceof WithheldError)) throw error;
      return reconcileOnce(core, backup, options); // other devices may have deleted the record, and restored it
    });
    // A deal has ended meanwhile with a leg out of reach. Only its receipt leads to that refund.
    if (holdings.unread) behind = await reconcileOnce(core, backup, options);
  } catch (error) {
    holdings.synced = false;
    throw error;
  }
  holdings.synced = !behind;
  return holdings.open.size;
}

/** Bounds how often a call goes round for what other devices store meanwhile. */
const MAX_READINGS = 3;

/** It returns whether other devices have stored more than it could keep up with. */
async function reconcileOnce(core: Core, backup: Store | undefined, options: CallOptions): Promise<boolean> {
  const { holdings } = core;
  if (holdings.unread) [holdings.synced, holdings.unread] = [false, false];
  const r = await begin(core, options);
  const { stores } = r;
  const failures: unknown[] = [];
  const note = (error: unknown) => void failures.push(error);
  if (backup) await new Shelf(core.records.in(backup), options).list().then((s) => stores.push(s), note);
  let [online, relisted, behind] = [false, false, true];
  for (let left = MAX_READINGS; left > 0 && behind; left--) {
    const listed = new Set(named(stores, ...MONEY));
    // The stores come first, as a gateway that does not answer may use up the call's time.
    for (const step of [read, readReceipts, spread]) await step(r).catch(note);
    online = Boolean(await latest(core, options).catch(note));
    if (online) await consult(r).catch(note);
    await scrub(r).catch(note);
    // New listings show what came of the deals that were settled meanwhile, by this call or another.
    relisted = Boolean(await Promise.all(stores.map((s) => s.list())).catch(note));
    behind = hasNews(r, listed);
    if (failures.length > 0) break;
  }
  if (relisted) await spread(r).catch(note);
  for (const s of stores) await s.problems().then((problems) => problems.forEach(note), note);
  if (online) await sweep(r).catch(note); // last, so that strangers cannot use up the call's time
  throwAny(failures);
  return behind;
}

/** The kinds of record that a balance rests on. */
const MONEY = [Kind.held, Kind.open, Kind.committed, Kind.aborted];

/**
 * Whether another device has stored a voucher or a deal since an earlier listing. The lookups
 * in between may have dropped the voucher that it paid with, and only those records lead to the change.
 */
function hasNews({ holdings, records, stores }: Reconciliation, listed: ReadonlySet<string>): boolean {
  const held = new Set([...holdings.held.values()].map(({ name }) => tagIn(name)));
  const open = new Set([...holdings.open.keys()].map((payload) => records.tag(payload)));
  return named(stores, ...MONEY).some((name) => {
    if (listed.has(name)) return false;
    if (name[0] === Kind.held) return !held.has(tagIn(name)) && !holdings.spent.has(tagIn(name));
    return !holdings.finished.has(dealTagIn(name)) && !open.has(dealTagIn(name));
  });
}

/** How many of a call's passes may leave states out, so that a brief refusal beside a dead shard holds up nothing. */
const DETOURS = 3;

/**
 * Does all that needs the network. It does what it can without waiting for a shard or a
 * ration. Then it waits for the states that it passed over, and goes round again if one comes.
 */
async function consult(r: Reconciliation): Promise<void> {
  const { holdings, strays, inquiry, options } = r;
  inquiry.routine = r.allowance;
  const pass = async (detour?: Detour) => {
    const failures: unknown[] = [];
    const note = (error: unknown) => failures.push(error);
    inquiry.detour = detour;
    await settleOutbox(r, options, detour).catch(note);
    await holdings.admit(inquiry, [...strays.values()], options).catch(note);
    await replayReceipts(r).catch(note);
    await finishBatches(r).catch(note);
    await holdings.checkHeld(inquiry, options).catch(note);
    return failures;
  };
  for (let left = DETOURS; left > 0; left--) {
    const detour = new Detour(r.client);
    const failures = await pass(detour);
    if (failures.length === 0 || !(await provesAny(r, [...detour.missed.values()]))) return throwAny(failures);
  }
  throwAny(await pass());
}

/** Waits until one of some states is proved, or all have failed. */
function provesAny(r: Reconciliation, ids: readonly string[]): Promise<boolean> {
  const race = new Stop(r.options.signal);
  const options = { ...r.options, signal: race.signal };
  return Promise.any(ids.map((id) => Inquiry.forSync(r, options).next([id])))
    .then(Boolean, () => false)
    .finally(() => race.abort("ended"));
}

/** Takes in the vouchers of the wallet's own store, and the open deals of every store. */
async function read({ holdings, keys, own, stores, strays, options }: Reconciliation): Promise<void> {
  const everywhere = (name: string) => stores.every((s) => s.has(name));
  const seen = new Set([...holdings.held.values()].map(({ name }) => name));
  const isNew = (name: string) => !seen.has(name) && !holdings.spent.has(tagIn(name));
  const unseen = named(stores, Kind.held, Kind.unsure).filter((name) => isNew(voucherIn(name)));
  // An open record that only the backup still has must lock no vouchers. The deal's receipt stands for it.
  const open = named(stores, Kind.open).filter(
    (name) => !holdings.finished.has(dealTagIn(name)) && (own.has(name) || !own.hasReceipt(name)),
  );
  const payments = await load(stores, open, parseStoredPayment, options);
  const vouchers = await load(stores, unseen, (data) => parseVoucher(data).history, options);
  // Nothing waits from here on, so no call sees a voucher without the deal that locks it.
  for (const [name, h] of vouchers) {
    const unsure = name[0] === Kind.unsure;
    if (!unsure && own.has(name) && keys.owns(h.owner, h.nonce)) holdings.hold(h);
    else if (unsure || !everywhere(name)) strays.set(name, h);
  }
  for (const p of payments.values()) if (keys.hasStake(p)) holdings.reopen(p);
}

/**
 * Reads, once, the records that nothing else has read: the batches and packs, and all of the
 * backup's. So damage is found while there is still a sound copy to replace it.
 */
async function scrub({ holdings: { scrubbed }, own, stores, options }: Reconciliation): Promise<void> {
  for (const s of stores) {
    const [sound, kinds] = s === own ? [scrubbed.own, [Kind.issued, Kind.links, Kind.pack]] : [scrubbed.backup, [""]];
    const names = [...s.names].filter(
      (name) => !isMarker(name) && kinds.some((kind) => name.startsWith(kind)) && s.has(name) && !sound.has(name),
    );
    await each(names, options, (name) => s.read(name, () => sound.add(name)));
  }
}
