import type { CallOptions } from "../client/options.js";
import { messageOf } from "../client/result.js";
import { hasCode, VoucherError } from "./errors.js";
import { unpack } from "./packs.js";
import { damageTo, each, MAX_FAILED_READS, type Records, receiptsOf } from "./records.js";

/** Bounds how often a store is listed again, because a pack went into a larger one before it was read. */
const MAX_LISTINGS = 3;

/** No failure if the record has left the listing too: a copy of the wallet has just deleted it. */
export class WithheldError extends Error {}

export const isDamage = (problem: unknown) => hasCode(problem, "damaged");

/** What one call has seen of one store. */
export class Shelf {
  readonly records: Records;
  names = new Set<string>();
  /** The markers in each record that is one, or a pack that is not full. */
  unpacked = new Map<string, string[]>();
  /** The packs that the latest listing could not read, and why. */
  badPacks = new Map<string, unknown>();
  /** The listed records that could not be read, and why. */
  readonly unread = new Map<string, unknown>();
  readonly #options: CallOptions;
  #failedReads = 0;

  constructor(records: Records, options: CallOptions) {
    this.records = records;
    this.#options = options;
  }

  async list(): Promise<this> {
    for (let left = MAX_LISTINGS; left > 0; left--) {
      if (await unpack(this, await this.records.list(this.#options), this.#options)) break;
    }
    return this;
  }

  /** Whether a record is there and sound, for all that is known. */
  has(name: string): boolean {
    return this.names.has(name) && !this.unread.has(name);
  }

  /** Whether it has the receipt of an open record's deal. */
  hasReceipt(open: string): boolean {
    return receiptsOf(open).some((name) => this.has(name));
  }

  /** Returns a record, or notes why it could not. It throws only if the store seems to be down. */
  async read<T>(name: string, parse: (data: Uint8Array) => T): Promise<T | undefined> {
    let data: Uint8Array | undefined;
    try {
      data = await this.records.get(name, this.#options);
      if (data) return parse(data);
      this.unread.set(name, new WithheldError(`the store lists the record ${name}, and does not return it`));
    } catch (cause) {
      const damaged = data || isDamage(cause);
      this.unread.set(name, damaged ? damageTo(name, cause) : cause);
      if (!damaged && ++this.#failedReads > MAX_FAILED_READS) throw cause;
    }
    return undefined;
  }

  async put(name: string, data: Uint8Array): Promise<void> {
    await this.records.put(name, data, this.#options);
    this.names.add(name);
    this.unread.delete(name);
    this.badPacks.delete(name);
  }

  delete(names: readonly string[]): Promise<void> {
    for (const name of names) this.names.delete(name);
    return this.records.delete(names, this.#options);
  }

  /** Throws if the store may have markers that the listing lacks. Those of a damaged pack are not hidden, but lost. */
  demandMarkers(): void {
    for (const problem of this.badPacks.values()) if (!isDamage(problem)) throw problem;
  }

  /** Why the records that are still there could not be read, but for some excuses. */
  async problems(excused = (_: unknown) => false): Promise<unknown[]> {
    const unread = [...this.unread].filter(([, problem]) => !excused(problem));
    if (unread.length > 0) await this.list();
    return unread.filter(([name]) => this.names.has(name)).map(([, problem]) => problem);
  }
}

/** The records of some kinds in any of the stores, in order. */
export function named(stores: readonly Shelf[], ...kinds: string[]): string[] {
  const names = stores.flatMap((s) => [...s.names].filter((name) => kinds.some((kind) => name.startsWith(kind))));
  return [...new Set(names)].sort();
}

/** Returns a record from the first store that has it sound. */
export async function read<T>(stores: readonly Shelf[], name: string, parse: (data: Uint8Array) => T) {
  for (const s of stores) {
    const found = s.has(name) ? await s.read(name, parse) : undefined;
    if (found) return found;
  }
  return undefined;
}

/** Gives a store a record, if another has it sound. */
export async function copyTo(stores: readonly Shelf[], s: Shelf, name: string): Promise<void> {
  const data = await read(stores, name, (data) => data);
  if (data) await s.put(name, data);
}

/** Reads and parses records, by name. It leaves out those that the shelves note as unread. */
export async function load<T>(
  stores: readonly Shelf[],
  names: readonly string[],
  parse: (data: Uint8Array) => T,
  options: CallOptions,
): Promise<Map<string, T>> {
  const found = await each(names, options, (name) => read(stores, name, parse));
  return new Map(names.flatMap((name, i) => (found[i] ? [[name, found[i]] as const] : [])));
}

/** Throws the first of some failures. It is "damaged" only if nothing else went wrong, and then names every record. */
export function throwAny(failures: readonly unknown[]): void {
  for (const failure of failures) if (!isDamage(failure)) throw failure;
  if (failures.length > 1) throw new VoucherError("damaged", failures.map(messageOf).join("; "));
  if (failures.length > 0) throw failures[0];
}
