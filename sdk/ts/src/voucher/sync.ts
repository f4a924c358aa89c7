// Makes a wallet's memory, store and backup agree. Any of them may be old or have
// gaps, so that a record is in one, or is not, proves nothing:
//
// - A voucher that is new, or missing from any of them, is looked up. If it is spent it is deleted everywhere, and if
//   not it is written everywhere. With no answer it is backed up, but neither restored nor deleted.
// - All other records merge by union. One is deleted only from a store that has all that follows from it.

import type { CallOptions } from "../client/options.js";
import { type Core, latest, type Reconciliation } from "./core.js";
import { Inquiry } from "./inquiry.js";
import { finishBatches } from "./issuer.js";
import { parseStoredPayment, parseVoucher } from "./parse.js";
import { dealTagIn, each, Kind, Records, tagIn } from "./records.js";
import { readReceipts, replayReceipts } from "./replay.js";
import { settleOutbox } from "./settle.js";
import { isDamage, load, named, Shelf, throwAny, WithheldError } from "./shelf.js";
import { spread } from "./spread.js";
import type { Store } from "./store.js";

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
  const r = await begin(core, options);
  const { holdings, stores, strays, inquiry } = r;
  const failures: unknown[] = [];
  const note = (error: unknown) => void failures.push(error);
  if (backup) await new Shelf(new Records(core.keys, backup), options).list().then((s) => stores.push(s), note);
  // The stores come first, as a gateway that does not answer may use up the call's time.
  for (const step of [read, readReceipts, spread]) await step(r).catch(note);
  if (await latest(core, options).catch(note)) {
    await settleOutbox(core, options).catch(note);
    await holdings.admit(inquiry, [...strays.values()], options).catch(note);
    await replayReceipts(r).catch(note);
    await holdings.checkDoubted(inquiry, options).catch(note);
    await finishBatches(r).catch(note);
  }
  await scrub(r).catch(note);
  // New listings show what came of the deals that were settled meanwhile, by this call or another.
  if (await Promise.all(stores.map((s) => s.list())).catch(note)) await spread(r).catch(note);
  for (const s of stores) await s.problems().then((problems) => problems.forEach(note), note);
  throwAny(failures);
  return holdings.open.size;
}

/** Takes in the vouchers of the wallet's own store, and the open deals of every store. */
async function read({ holdings, keys, own, stores, strays, options }: Reconciliation): Promise<void> {
  const everywhere = (name: string) => stores.every((s) => s.has(name));
  const seen = new Set<string>();
  for (const { id, name } of holdings.held.values()) {
    seen.add(name);
    if (!everywhere(name)) holdings.doubted.add(id);
  }
  const unseen = named(stores, Kind.held).filter((name) => !seen.has(name) && !holdings.spent.has(tagIn(name)));
  // An open record that only the backup still has must lock no vouchers. The deal's receipt stands for it.
  const open = named(stores, Kind.open).filter(
    (name) => !holdings.finished.has(dealTagIn(name)) && (own.has(name) || !own.hasReceipt(name)),
  );
  const payments = await load(stores, open, parseStoredPayment, options);
  const vouchers = await load(stores, unseen, (data) => parseVoucher(data).history, options);
  // Nothing waits from here on, so no call sees a voucher without the deal that locks it.
  for (const [name, h] of vouchers) {
    if (own.has(name) && keys.owns(h.owner, h.nonce)) holdings.hold(h, "doubtful");
    else if (!everywhere(name)) strays.set(name, h);
  }
  for (const p of payments.values()) if (keys.hasStake(p)) holdings.reopen(p);
}

/**
 * Reads, once, the records that nothing else has read: the batches, and all of the
 * backup's. So damage is found while there is still a sound copy to replace it.
 */
async function scrub({ holdings: { scrubbed }, own, stores, options }: Reconciliation): Promise<void> {
  for (const s of stores) {
    const [sound, kind] = s === own ? [scrubbed.own, Kind.issued] : [scrubbed.backup, ""];
    const names = named([s], kind).filter((name) => s.has(name) && !sound.has(name) && name[0] !== Kind.done);
    await each(names, options, (name) => s.read(name, () => sound.add(name)));
  }
}
