// A forgotten receipt's marker must stay for good, as any old backup may have the receipt. So that a listing stays
// short, `sync` gathers each store's markers into packs. A shelf shows a pack's markers as if each were still a record.
//
// A marker or a pack is deleted only once a larger pack has all of it, so devices that pack at the same time lose none.

import type { CallOptions } from "../client/options.js";
import { fromHex, toHex } from "../verify/bytes.js";
import { demand, hasCode } from "./errors.js";
import { damageTo, each, Kind, MAX_FAILED_READS, type Records } from "./records.js";

/** What packing needs of one. */
interface Shelf {
  readonly records: Records;
  names: Set<string>;
  unpacked: Map<string, string[]>;
  badPacks: Map<string, unknown>;
  put(name: string, data: Uint8Array): Promise<void>;
  delete(names: readonly string[]): Promise<void>;
}

/** The markers from which a pack is never rewritten. */
export const FULL_PACK = 1024;
const MARKER_BYTES = 33;

export const isPackable = (name: string) => /^d[pa][0-9a-f]{64}$/.test(name);

const encodePack = (markers: readonly string[]) =>
  fromHex(markers.map((marker) => marker.charCodeAt(1).toString(16) + marker.slice(2)).join(""));

function parsePack(data: Uint8Array): string[] {
  demand(data.length % MARKER_BYTES === 0, "damaged", `a pack of ${data.length} bytes`);
  return Array.from({ length: data.length / MARKER_BYTES }, (_, i) => {
    const [kind = 0, ...tags] = data.subarray(i * MARKER_BYTES, (i + 1) * MARKER_BYTES);
    // `join` makes one flat string, which takes far less memory than a sum of many.
    return [Kind.done, String.fromCharCode(kind), toHex(Uint8Array.from(tags))].join("");
  });
}

/** One that is gone is undefined. */
async function readPack(records: Records, name: string, options: CallOptions): Promise<string[] | undefined> {
  const known = records.fullPacks.get(name);
  const data = known ? undefined : await records.get(name, options);
  const markers = data ? parsePack(data) : known;
  if (markers && markers.length >= FULL_PACK) records.fullPacks.set(name, markers);
  return markers;
}

/**
 * Gives a shelf a new listing, with the markers in its packs. It returns whether each pack was still there.
 * It passes over one that cannot be read, which costs only its markers, unless the store seems to be down.
 */
export async function unpack(s: Shelf, listed: readonly string[], options: CallOptions): Promise<boolean> {
  const [packs, bad] = [listed.filter((name) => name[0] === Kind.pack), new Map<string, unknown>()];
  let failedReads = 0;
  const contents = await each(packs, options, (name) =>
    readPack(s.records, name, options).catch((cause) => {
      const damaged = hasCode(cause, "damaged");
      if (!damaged && (options.signal?.aborted || ++failedReads > MAX_FAILED_READS)) throw cause;
      bad.set(name, damaged ? damageTo(name, cause) : cause);
      return [];
    }),
  );
  s.names = new Set(listed);
  s.badPacks = bad;
  s.unpacked = new Map(listed.filter(isPackable).map((name) => [name, [name]]));
  for (const [i, name] of packs.entries()) note(s, name, contents[i] ?? []);
  return !contents.includes(undefined);
}

function note(s: Shelf, name: string, markers: string[]): void {
  if (markers.length > 0 && markers.length < FULL_PACK) s.unpacked.set(name, markers);
  for (const marker of markers) s.names.add(marker);
}

/** Gathers a store's loose markers and small packs, and some markers that it lacks. */
export async function pack(s: Shelf, lacking: readonly string[]): Promise<void> {
  const parts = [...s.unpacked.keys()].sort();
  if (lacking.length === 0 && parts.length <= 1 && !parts.some(isPackable)) return;
  let [gathered, replaced] = [[] as string[], [] as string[]];
  for (const [i, part] of [...parts, ...lacking].entries()) {
    gathered.push(...(s.unpacked.get(part) ?? [part]));
    if (i < parts.length) replaced.push(part);
    if (gathered.length < FULL_PACK && i < parts.length + lacking.length - 1) continue;
    const markers = [...new Set(gathered)].sort();
    const data = encodePack(markers);
    const name = Kind.pack + s.records.tag(data);
    await s.put(name, data);
    for (const old of replaced) s.unpacked.delete(old);
    await s.delete(replaced.filter((old) => old !== name)).finally(() => note(s, name, markers));
    [gathered, replaced] = [[], []];
  }
}
