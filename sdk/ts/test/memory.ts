import * as sdk from "../src/index.js";
import { sleep } from "./clock.js";

/** Each of its calls takes 10 ms. */
export class SentInMemory implements sdk.Sent {
  readonly entries = new Map<string, sdk.Hash>();
  adds = 0;
  readonly #births = new Set<sdk.Hash>();

  /** It has seen these keys' births, which are not among `entries`. */
  constructor(...owners: string[]) {
    const add = async (births: readonly sdk.SentEntry[]) => void this.#births.add(births[0]?.stateId ?? "");
    for (const owner of owners) void sdk.noteNewKey({ add, remove: this.remove, has: this.has }, owner);
  }

  async add(entries: readonly sdk.SentEntry[]): Promise<void> {
    this.adds++;
    await sleep(10);
    for (const { call, stateId } of entries) this.entries.set(call, stateId);
  }

  async remove(entries: readonly sdk.SentEntry[]): Promise<void> {
    await sleep(10);
    for (const { call } of entries) this.entries.delete(call);
  }

  async list(stateIds: readonly sdk.Hash[]): Promise<sdk.SentEntry[]> {
    await sleep(10);
    return [...this.entries].filter(([, id]) => stateIds.includes(id)).map(([call, stateId]) => ({ stateId, call }));
  }

  async has(stateIds: readonly sdk.Hash[]): Promise<boolean[]> {
    await sleep(10);
    return stateIds.map((stateId) => [...this.entries.values(), ...this.#births].includes(stateId));
  }
}
