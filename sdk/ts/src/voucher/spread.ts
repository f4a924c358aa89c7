import type { Reconciliation } from "./core.js";
import { encodePayment, encodeVoucher } from "./encode.js";
import { dealTagIn, each, isShorter, Kind, mayDelete, receiptsOf, tagIn } from "./records.js";
import { named, read, type Shelf, throwAny } from "./shelf.js";

const isReceipt = (name: string) => name[0] === Kind.committed || name[0] === Kind.aborted;

/** Gives each store what it lacks, and then deletes from it what is no longer needed. */
export async function spread(r: Reconciliation): Promise<void> {
  const failures: unknown[] = [];
  for (const s of r.stores) {
    // What is superseded is decided first, so that whatever supersedes it is among what `fill` stores.
    let old = superseded(r, s);
    await fill(r, s, old).catch((error) => {
      failures.push(error);
      old = [];
    });
    await prune(r, s, old).catch((error) => failures.push(error));
  }
  throwAny(failures);
}

/** A store's longer histories of held vouchers, and its records of deals from which the wallet has had all. */
function superseded({ holdings }: Reconciliation, s: Shelf): string[] {
  const best = new Map([...holdings.held.values()].map(({ name }) => [tagIn(name), name]));
  return [...s.names].filter((name) => {
    if (name[0] === Kind.held) return isShorter(best.get(tagIn(name)) ?? "", name);
    const roles = holdings.finished.get(dealTagIn(name));
    return roles && (name[0] === Kind.open ? mayDelete(roles, name) : isReceipt(name));
  });
}

/** Writes to a store what the wallet's memory and the other store have. */
async function fill(r: Reconciliation, s: Shelf, old: readonly string[]): Promise<void> {
  const { holdings, keys, records, stores, options } = r;
  const replacing = new Set(old.map(tagIn)); // a listing is too little to delete another history by
  const missing = new Map<string, () => Uint8Array>();
  for (const p of holdings.open.values()) {
    const name = records.openName(p);
    if (keys.isParty(p) && !s.has(name) && !s.hasReceipt(name)) missing.set(name, () => encodePayment(p));
  }
  for (const h of holdings.held.values()) {
    if (s.has(h.name) && !replacing.has(tagIn(h.name))) continue;
    missing.set(h.name, () => encodeVoucher(h));
    holdings.doubted.add(h.id);
  }
  await each([...missing], options, ([name, encode]) => s.put(name, encode()));
  const lacking = named(stores, ...Object.values(Kind)).filter((name) => lacks(r, s, name));
  await each(lacking, options, async (name) => {
    const data = await read(stores, name, (data) => data);
    if (data) await s.put(name, data);
  });
}

/** Whether a store should get a copy of another's record. */
function lacks({ keys, own, strays, inquiry: { known } }: Reconciliation, s: Shelf, name: string): boolean {
  if (s.has(name)) return false;
  if (name[0] === Kind.open) return !s.hasReceipt(name);
  if (isReceipt(name)) return !s.has(Kind.done + name);
  if (name[0] !== Kind.held) return true;
  const h = strays.get(name); // of a chip that this copy lacks
  return !!h && !keys.owns(h.owner, h.nonce) && !known.spent.has(h.id) && (known.unspent.has(h.id) || s !== own);
}

/** Deletes spent vouchers, and each superseded record whose successor the store has. */
async function prune({ holdings, options }: Reconciliation, s: Shelf, old: readonly string[]): Promise<void> {
  const isForgotten = (receipt: string) => s.has(Kind.done + receipt);
  const succeeded = old.filter((name) =>
    name[0] === Kind.open
      ? s.hasReceipt(name) || receiptsOf(name).some(isForgotten)
      : !isReceipt(name) || isForgotten(name),
  );
  const names = [...succeeded, ...named([s], Kind.held).filter((name) => holdings.spent.has(tagIn(name)))];
  for (const name of names) s.names.delete(name);
  await s.records.delete(names, options);
}
