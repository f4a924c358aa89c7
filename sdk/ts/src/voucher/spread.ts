import type { Reconciliation } from "./core.js";
import { encodePayment, encodeVoucher } from "./encode.js";
import { isPackable, pack } from "./packs.js";
import { dealTagIn, each, isShorter, Kind, mayDelete, receiptsOf, tagIn, voucherIn } from "./records.js";
import { copyTo, named, type Shelf, throwAny } from "./shelf.js";

const isReceipt = (name: string) => name[0] === Kind.committed || name[0] === Kind.aborted;

/** Gives each store what it lacks, and then deletes from it what is no longer needed. */
export async function spread(r: Reconciliation): Promise<void> {
  const failures = await mendPacks(r.stores);
  for (const s of r.stores) {
    // What is superseded is decided first, so that whatever supersedes it is among what `fill` stores.
    let old = superseded(r, s);
    await fill(r, s, old).catch((error) => {
      failures.push(error);
      old = [];
    });
    await prune(r, s, old).catch((error) => failures.push(error));
    for (const { id, name } of r.holdings.held.values()) if (s !== r.own && s.has(name)) r.holdings.backedUp.add(id);
  }
  throwAny(failures);
}

/**
 * Replaces each bad pack that the other store has sound, and leaves the rest to be reported. It comes
 * before either store is packed, which may take that copy into a larger pack. It returns its failures.
 */
async function mendPacks(stores: readonly Shelf[]): Promise<unknown[]> {
  const failures: unknown[] = [];
  for (const s of stores) for (const [name, problem] of s.badPacks) s.unread.set(name, problem);
  for (const s of stores) {
    const bad = [...s.unread.keys()].filter((name) => name[0] === Kind.pack && s.names.has(name));
    for (const name of bad) await copyTo(stores, s, name).catch((error) => failures.push(error));
  }
  return failures;
}

/** A store's longer histories and unsure records of held vouchers, and its records of deals from which the wallet has had all. */
function superseded({ holdings }: Reconciliation, s: Shelf): string[] {
  const best = new Map([...holdings.held.values()].map(({ name }) => [tagIn(name), name]));
  return [...s.names].filter((name) => {
    const held = best.get(tagIn(voucherIn(name))) ?? "";
    if (name[0] === Kind.held) return isShorter(held, name);
    if (name[0] === Kind.unsure) return s.has(held) && !isShorter(voucherIn(name), held);
    const part = holdings.finished.get(dealTagIn(name));
    return part && (name[0] === Kind.open ? mayDelete(part, name) : isReceipt(name) && !part.leavesRefunds);
  });
}

/** Writes to a store what the wallet's memory and the other store have. */
async function fill(r: Reconciliation, s: Shelf, old: readonly string[]): Promise<void> {
  const { holdings, keys, records, stores, options } = r;
  const replacing = new Set(old.map(voucherIn).map(tagIn)); // a listing is too little to delete another history by
  const missing = new Map<string, () => Uint8Array>();
  for (const p of holdings.open.values()) {
    const name = records.openName(p);
    if (keys.isParty(p) && !s.has(name) && !s.hasReceipt(name)) missing.set(name, () => encodePayment(p));
  }
  for (const h of holdings.held.values()) {
    const replaces = replacing.has(tagIn(h.name));
    const unsure = !replaces && hasLeft(r, s, h) && r.inquiry.heardAt(h.id) === 0;
    const name = unsure ? Kind.unsure + h.name : h.name;
    if (!s.has(name) || replaces) missing.set(name, () => encodeVoucher(h));
  }
  await each([...missing], options, ([name, encode]) => s.put(name, encode()));
  const isStale = marksForgottenBill(stores);
  const lacking = stores
    .filter((other) => other !== s) // there are only two, so none is listed twice
    .flatMap((other) => [...other.names].filter((name) => lacks(r, s, name) && !isStale(name)))
    .sort();
  await each(
    lacking.filter((name) => !isPackable(name)),
    options,
    (name) => copyTo(stores, s, name),
  );
  await pack(s, lacking.filter(isPackable));
}

/**
 * Whether a held voucher is known to have been in a store that no longer lists it.
 * Either the store has lost it, and this may be the last copy, or another device has spent it.
 */
function hasLeft({ own, holdings }: Reconciliation, s: Shelf, { id, name }: { id: string; name: string }): boolean {
  return !s.names.has(name) && (s === own || holdings.backedUp.has(id));
}

/** Whether a store should get a copy of another's record. */
function lacks({ keys, own, strays, inquiry }: Reconciliation, s: Shelf, name: string): boolean {
  if (s.has(name)) return false;
  if (name[0] === Kind.pack) return false; // each store has its own
  if (name[0] === Kind.open) return !s.hasReceipt(name);
  if (isReceipt(name)) return !s.has(Kind.done + name);
  const [h, { known }] = [strays.get(name), inquiry];
  if (name[0] === Kind.unsure)
    return !!h && s !== own && !s.has(voucherIn(name)) && !known.spent.has(h.id) && inquiry.heardAt(h.id) === 0;
  if (name[0] !== Kind.held) return true;
  // It is of a chip that this copy lacks.
  return !!h && !keys.owns(h.owner, h.nonce) && !known.spent.has(h.id) && (known.unspent.has(h.id) || s !== own);
}

/** Returns a test for the marks that a bill was signed, where the bill has a forgotten receipt. */
function marksForgottenBill(stores: readonly Shelf[]): (name: string) => boolean {
  const [marks, stale] = [new Set(named(stores, Kind.signed)), new Set<string>()];
  for (const { names } of marks.size > 0 ? stores : []) {
    for (const name of names) {
      const mark = Kind.signed + tagIn(name.slice(1));
      if (isPackable(name) && marks.has(mark)) stale.add(mark);
    }
  }
  return (name) => stale.has(name);
}

/** Deletes spent vouchers, the marks that forgotten bills were signed, and each superseded record whose successor the store has. */
async function prune({ holdings }: Reconciliation, s: Shelf, old: readonly string[]): Promise<void> {
  const isForgotten = (receipt: string) => s.has(Kind.done + receipt);
  const succeeded = old.filter((name) =>
    name[0] === Kind.open
      ? s.hasReceipt(name) || receiptsOf(name).some(isForgotten)
      : !isReceipt(name) || isForgotten(name),
  );
  const spent = named([s], Kind.held, Kind.unsure).filter((name) => holdings.spent.has(tagIn(voucherIn(name))));
  await s.delete([...succeeded, ...spent, ...named([s], Kind.signed).filter(marksForgottenBill([s]))]);
}
