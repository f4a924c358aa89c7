import type { CallOptions } from "../client/options.js";
import { join, ZERO_HASH } from "../verify/bytes.js";
import type { Core, Reconciliation } from "./core.js";
import { encodeVoucher } from "./encode.js";
import { type Keys, newNonce } from "./keys.js";
import { type Batch, parseBatch, parseVoucher } from "./parse.js";
import { checkHistories } from "./prover.js";
import { each, Kind, STORE_CALLS } from "./records.js";
import { load, named, throwAny } from "./shelf.js";
import { checkIssuer, checkTradable, encodeOwner, encodeValue, type Value } from "./terms.js";

/** The most vouchers that one call issues, so that their serials fit a record. */
export const MAX_ISSUE = 100_000;

export async function issue(core: Core, given: Value, count: number, options: CallOptions): Promise<string[]> {
  const { keys, records, holdings } = core;
  const value = checkTradable(given);
  checkIssuer(value, keys.issuer);
  if (!Number.isInteger(count) || count < 1 || count > MAX_ISSUE) {
    throw new RangeError(`one call issues 1 to ${MAX_ISSUE} vouchers, not ${count}`);
  }
  const serials = Array.from({ length: count }, newNonce);
  // The serials go first, so that a tally knows of every voucher that exists.
  const name = batchName(core, { value, serials }, keys);
  await records.put(name, encodeBatch({ value, serials }), options);
  await each(serials, options, (serial) => holdings.keep([mint(keys, value, serial)], options));
  await records.markDone(name, options);
  return serials;
}

/** A voucher as it is issued. The same keys and serial always give the same one. */
const mint = (keys: Keys, value: Value, serial: string) =>
  keys.vouchFor({ value, serial, owner: keys.receiver(serial), nonce: serial, origin: ZERO_HASH });

const encodeBatch = ({ value, serials }: Batch) => join(encodeValue(value), serials.join(""));

/** It covers the first voucher's owner, and so tells whether the seed or a chip owns the batch. */
function batchName({ records }: Core, batch: Batch, owner: Keys): string {
  return Kind.issued + records.tag(join(encodeBatch(batch), encodeOwner(owner.receiver(batch.serials[0] ?? ""))));
}

/** Makes the vouchers that an interrupted `issue` has listed for a tally, and not stored. */
export async function finishBatches(r: Reconciliation): Promise<void> {
  const names = named(r.stores, Kind.issued).filter((name) => !r.own.has(Kind.done + name));
  const failures: unknown[] = [];
  for (const [name, batch] of await load(r.stores, names, parseBatch, r.options)) {
    for (const owner of r.keys.withAndWithoutChip()) {
      await finishBatch(r, name, batch, owner).catch((error) => failures.push(error));
    }
  }
  throwAny(failures);
}

/**
 * It does nothing unless these keys own the batch: with others, it would issue each serial a second time.
 * Where an earlier release has named the batch, only one of the vouchers that it stored first can show that.
 */
async function finishBatch(r: Reconciliation, name: string, batch: Batch, owner: Keys): Promise<void> {
  const { holdings, records, inquiry, options } = r;
  const make = (serial: string) => mint(owner, batch.value, serial);
  const isMislaid = (id: string) => !holdings.accountsFor(id);
  if (name !== batchName(r, batch, owner)) {
    const first = batch.serials.slice(0, STORE_CALLS).map((serial) => make(serial).id);
    await holdings.sift(inquiry, first.filter(isMislaid), options);
    if (first.every(isMislaid)) return;
  }
  const missing = batch.serials.map(make).filter((h) => isMislaid(h.id));
  await holdings.admit(inquiry, missing, options);
  await records.markDone(name, options);
}

export async function restate(core: Core, voucher: Uint8Array, options: CallOptions): Promise<Uint8Array<ArrayBuffer>> {
  const { history } = parseVoucher(voucher);
  checkIssuer(history.value, core.keys.issuer);
  await checkHistories(core, [history], options);
  return encodeVoucher(core.keys.vouchFor(history));
}
