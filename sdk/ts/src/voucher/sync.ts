import type { CallOptions } from "../client/options.js";
import { type Core, latest } from "./core.js";
import { Facts } from "./deal.js";
import { Kind, Records } from "./records.js";
import { catchUp } from "./settle.js";
import type { Store } from "./store.js";

export async function sync(core: Core, options: CallOptions): Promise<number> {
  const { holdings, prover } = core;
  await holdings.read(options);
  await latest(core, options);
  const failures: unknown[] = []; // a deal with a leg on a shard that is down holds up no other
  const note = (error: unknown) => failures.push(error);
  for (const p of [...holdings.open.values()]) await catchUp(core, p, options).catch(note);
  const known = new Facts();
  await prover.prove(known, [...holdings.doubted], options).catch(note);
  await holdings.dropSpent(known, options);
  if (failures.length > 0) throw failures[0];
  return holdings.open.size;
}

export async function syncWith(core: Core, backup: Store, options: CallOptions): Promise<number> {
  const [own, other] = [core.records, new Records(core.keys, backup)];
  // It fetches no receipt, which may have been forgotten.
  const fetched = await other.copyTo(own, [Kind.held, Kind.open, Kind.issued], options);
  try {
    return await sync(core, options);
  } finally {
    // The backup matters most when the sync fails.
    // Being absent here would not make a record outdated. Having just been dropped on a proof does.
    const kept = new Set(await own.list(options));
    await backUp(own, other, options);
    const outdated = fetched.names.filter((name) => !kept.has(name));
    await other.delete(outdated, options);
  }
}

/** A record that goes during the copy was settled meanwhile, and the listing lacks what came of it. So it lists again. */
async function backUp(own: Records, other: Records, options: CallOptions): Promise<void> {
  const missed = new Set<string>();
  for (let before = -1; missed.size > before; ) {
    before = missed.size;
    for (const name of (await own.copyTo(other, Object.values(Kind), options)).gone) missed.add(name);
  }
}
