import { throwIfAborted } from "../stop.js";
import { later, unlessAborted, within } from "../time.js";
import { fromHex, type Hash, Reader, toHex } from "../verify/bytes.js";
import { readCheckpoint } from "../verify/checkpoint.js";
import { list, object } from "../verify/json.js";
import type { CertifiedRound, Verifier } from "../verify/verifier.js";
import { messageOf, UnavailableError } from "./result.js";

/**
 * Keeps a client's newest round across restarts, as one text for each network. A client sends nothing until it has read
 * that round: each call waits for it within its own timeout, and reads again if the last read failed.
 */
export interface RoundStore {
  /** Undefined only if none was saved. Any failure must reject. */
  loadRound(network: Hash): Promise<string | undefined>;
  /** Replaces it, whole or not at all. That need not be durable. */
  saveRound(network: Hash, text: string): Promise<void>;
}

/** The chain that the client follows. */
export interface Follower {
  hold(stored: CertifiedRound): void;
  /** Resolves once a stored round is shown to lie on it. Unless it `mayAsk`, no gateway is called. */
  link(stored: CertifiedRound, mayAsk: boolean): Promise<void>;
}

const SAVE_EVERY_MS = 5000;
/** Lets a wallet outlast a read that never ends. Under Node, each of those keeps one of four threads. */
const MAX_LOADS = 2;

/**
 * Loads the held round, and saves it now and then, in the background. The store is trusted with nothing.
 * No round is held before a load has succeeded, so none can replace one that was not read.
 */
export class Keeper {
  readonly #store: RoundStore;
  readonly #verifier: Verifier;
  readonly #follower: Follower;
  #loaded = false;
  /** The loads that are under way, and whether some call has waited for them in vain. */
  readonly #loads = new Set<Promise<void>>();
  #overdue = false;
  #unsaved: CertifiedRound | undefined;
  /** When a round was last saved as it came. */
  #savedAt = -Infinity;
  #cancelTimer: (() => void) | undefined;
  /** As this client last loaded or saved it, which spares verifying it again. */
  #text: string | undefined;
  #saving: Promise<unknown> = Promise.resolve();

  constructor(store: RoundStore, verifier: Verifier, follower: Follower) {
    this.#store = store;
    this.#verifier = verifier;
    this.#follower = follower;
  }

  /** Resolves once the stored round is held, or there is known to be none. */
  async load(timeoutMs: number, signal: AbortSignal | undefined): Promise<void> {
    if (this.#loaded) return;
    if (this.#loads.size < (this.#overdue ? MAX_LOADS : 1)) {
      const loading: Promise<void> = this.#loadOnce().finally(() => this.#loads.delete(loading));
      this.#loads.add(loading);
    }
    try {
      await within(timeoutMs, signal, (limit) => unlessAborted(Promise.race(this.#loads), limit));
    } catch (error) {
      this.#overdue = this.#loads.size > 0;
      throwIfAborted(signal);
      throw new UnavailableError(`the saved round cannot be read: ${messageOf(error)}`);
    }
  }

  async #loadOnce(): Promise<void> {
    const text = await this.#read();
    if (this.#loaded) return;
    const stored = parse(this.#verifier, text);
    if (stored) this.#follower.hold(stored);
    [this.#text, this.#loaded] = [text, true];
  }

  note(held: CertifiedRound): void {
    this.#unsaved = held;
    const dueInMs = this.#savedAt + SAVE_EVERY_MS - performance.now();
    if (dueInMs > 0) {
      this.#cancelTimer ??= later(dueInMs, () => this.flush());
      return;
    }
    this.#savedAt = performance.now();
    this.flush();
  }

  /** A client that is closing must open no connection, so it may not ask. */
  flush(mayAsk = true): void {
    this.#cancelTimer?.();
    this.#cancelTimer = undefined;
    this.#saving = this.#saving.then(() => this.#save(mayAsk)).catch(() => {});
  }

  /** A round that it fails to write is left for the next save. */
  async #save(mayAsk: boolean): Promise<void> {
    const held = this.#unsaved;
    if (!held) return;
    // Another process may have seen a later round.
    const text = await this.#read();
    const stored = text === this.#text ? undefined : parse(this.#verifier.copy(), text);
    if (!stored || (stored.header.epoch - held.header.epoch || stored.header.round - held.header.round) < 0) {
      if (stored) await this.#follower.link(stored, mayAsk);
      const saved = JSON.stringify({ checkpoint: toHex(held.checkpoint), handovers: held.handovers.map(toHex) });
      await this.#store.saveRound(this.#verifier.network.id, saved);
      this.#text = saved;
    }
    if (this.#unsaved === held) this.#unsaved = undefined;
  }

  async #read(): Promise<string | undefined> {
    return (await this.#store.loadRound(this.#verifier.network.id)) ?? undefined; // localStorage says null
  }
}

/** Undefined if none was saved, or if its epoch has ended, as it then shows nothing. */
function parse(verifier: Verifier, text: string | undefined): CertifiedRound | undefined {
  if (text === undefined) return undefined;
  try {
    const stored = object(JSON.parse(text), "the stored round");
    const unknown = list(stored.handovers, "handovers").slice(verifier.epoch);
    verifier.learnAll(unknown.map((handover) => fromHex(handover)));
    const checkpoint = fromHex(stored.checkpoint);
    const { epoch } = Reader.whole(checkpoint, "checkpoint", readCheckpoint).header;
    return epoch < verifier.epoch ? undefined : verifier.checkpoint(checkpoint);
  } catch (cause) {
    throw new Error(`it is damaged; delete it (round-*.json in a folder) to go on without it: ${messageOf(cause)}`);
  }
}
