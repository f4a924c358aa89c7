import { later } from "../time.js";
import { fromHex, type Hash, toHex } from "../verify/bytes.js";
import { list, object } from "../verify/json.js";
import type { CertifiedRound, Verifier } from "../verify/verifier.js";
import { ifPrompt } from "./record.js";

/** Keeps a client's newest round across restarts, as one text for each network. Losing it only weakens a guard. */
export interface RoundStore {
  /** Undefined if none was saved. */
  loadRound(network: Hash): Promise<string | undefined>;
  saveRound(network: Hash, text: string): Promise<void>;
}

const SAVE_EVERY_MS = 5000;

/** Loads the held round, and saves it now and then, in the background. The store is trusted with nothing. */
export class Keeper {
  readonly #store: RoundStore;
  readonly #verifier: Verifier;
  readonly #awaitsLink: () => boolean;
  #unsaved: CertifiedRound | undefined;
  /** When a round was last saved as it came. */
  #savedAt = -Infinity;
  #cancelTimer: (() => void) | undefined;
  /** As this client last loaded or saved it, which spares verifying it again. */
  #text: string | undefined;
  #saving: Promise<unknown> = Promise.resolve();

  /** While `awaitsLink` holds, the stored round is still needed, and nothing is saved. */
  constructor(store: RoundStore, verifier: Verifier, awaitsLink: () => boolean) {
    this.#awaitsLink = awaitsLink;
    this.#store = store;
    this.#verifier = verifier;
  }

  /** Passes the stored round on whenever it comes, but waits only briefly. A text that does not verify is as good as none. */
  async load(take: (stored: CertifiedRound) => void): Promise<void> {
    const loading = this.#read().then((text) => {
      this.#text = text;
      const stored = parse(this.#verifier, text);
      if (stored) take(stored);
    });
    this.#saving = loading.catch(() => {}); // no save may replace that round before it has been read
    await ifPrompt(loading);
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

  flush(): void {
    this.#cancelTimer?.();
    this.#cancelTimer = undefined;
    this.#saving = this.#saving.then(() => this.#save()).catch(() => {});
  }

  async #save(): Promise<void> {
    const held = this.#unsaved;
    this.#unsaved = undefined;
    if (!held || this.#awaitsLink()) return;
    // Another process may have seen a later round.
    const text = await this.#read().catch(() => undefined);
    const stored = text === this.#text ? undefined : parse(this.#verifier.copy(), text)?.header;
    if (stored && (stored.epoch - held.header.epoch || stored.round - held.header.round) > 0) return;
    this.#text = JSON.stringify({ checkpoint: toHex(held.checkpoint), handovers: held.handovers.map(toHex) });
    await this.#store.saveRound(this.#verifier.network.id, this.#text);
  }

  async #read(): Promise<string | undefined> {
    return this.#store.loadRound(this.#verifier.network.id);
  }
}

function parse(verifier: Verifier, text: string | undefined): CertifiedRound | undefined {
  if (text === undefined) return undefined;
  try {
    const { checkpoint, handovers } = object(JSON.parse(text), "the stored round");
    verifier.learnAll(list(handovers, "handovers").map((handover) => fromHex(handover)));
    return verifier.checkpoint(fromHex(checkpoint));
  } catch {
    return undefined;
  }
}
