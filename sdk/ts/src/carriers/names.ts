// Looks up hosts so that a slow name server costs its time once, and not at each connection. This file needs Node.

import { lookup } from "node:dns/promises";
import { unlessAborted, within } from "../time.js";

export type Found = readonly { address: string; family: number }[];

/** A host's last addresses are used once a lookup has taken this long. */
const SLOW_AFTER_MS = 250;

/** Holds each host's last addresses. Node runs two lookups at a time and cannot cancel one, so callers share them. */
export class NameBook {
  readonly #ask: (host: string) => Promise<Found>;
  readonly #last = new Map<string, Found>();
  readonly #underWay = new Map<string, { began: number; found: Promise<Found> }>();

  constructor(ask = (host: string): Promise<Found> => lookup(host, { all: true })) {
    this.#ask = ask;
  }

  lookUp(host: string): Promise<Found> {
    const earlier = this.#last.get(host);
    const { began, found } = this.#underWay.get(host) ?? this.#start(host);
    if (!earlier) return found;
    return within(began + SLOW_AFTER_MS - performance.now(), undefined, (slow) =>
      unlessAborted(found, slow).catch((error) => (this.#last.has(host) ? earlier : Promise.reject(error))),
    );
  }

  /** The last addresses are kept unless a server says that there are none. */
  #start(host: string): { began: number; found: Promise<Found> } {
    const ask = async () => {
      try {
        const found = await this.#ask(host);
        this.#last.set(host, found);
        return found;
      } catch (error) {
        if ((error as NodeJS.ErrnoException).code === "ENOTFOUND") this.#last.delete(host);
        throw error;
      }
    };
    const started = { began: performance.now(), found: ask().finally(() => this.#underWay.delete(host)) };
    this.#underWay.set(host, started);
    return started;
  }
}

/** One for the process, as Node's two lookups are. */
export const systemNames = new NameBook();
