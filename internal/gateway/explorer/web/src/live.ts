// Keeps the page's view of the network up to date. It asks for nothing while the tab is hidden.

import { BadAnswerError, type CertifiedRound, type Client, ForkError, type Status } from "@keelstone/sdk";
import { useEffect, useState } from "preact/hooks";

/** How much time the charts show. */
export const WINDOW_MS = 60_000;
const POLL_MS = 1000;
/** A silent stream counts as failing this long after the gateway would have called rounds paused. */
const FEED_GRACE_MS = 3000;
const WAITS_TIMEOUT_MS = 3000;
/** Each round costs five signature checks, so a new page fetches only this many old ones. */
const BACKFILL_ROUNDS = 60;
/** A window of the shortest rounds. */
const MAX_ROUNDS = 1200;
/** A browser opens six HTTP/1.1 connections to a host, for all its windows together. */
const MAX_STREAMS = 3;
/** A page with no stream asks for rounds no faster than this, as its address has a rate limit. */
const ASK_EVERY_MS = 100;

export interface WaitSample {
  readonly time_ms: number;
  readonly spends: number;
  readonly p50_ms: number;
  readonly p99_ms: number;
  /** The percentiles are estimates. The p99 is known to lie between these, and the second is 0 if it has no bound. */
  readonly p99_from_ms: number;
  readonly p99_to_ms: number;
}

/** How one source of data is doing. */
type Health = "starting" | "working" | "failing" | "lying";

export interface Live {
  /** The calls for the gateway's status. "declined" is a gateway that is there, and gives no status that can be used. */
  readonly polling: Health | "declined";
  /** The stream of rounds. Only a round that arrives makes it "working". */
  readonly feed: Health;
  /** Two certified rounds were seen that cannot be of one chain. No later good news undoes that. */
  readonly fork?: ForkError;
  /** The last status that the gateway gave. */
  readonly status?: Status;
  /** Consecutive verified rounds, oldest first. */
  readonly rounds: readonly CertifiedRound[];
  /** Empty if the gateway did not give them. */
  readonly waits: readonly WaitSample[];
}

type Update = (change: (live: Live) => Partial<Live>) => void;

export function useLive(client: Client): Live {
  const [live, setLive] = useState<Live>({ polling: "starting", feed: "starting", rounds: [], waits: [] });
  useEffect(() => {
    let stop = new AbortController();
    const restart = () => {
      stop.abort();
      stop = new AbortController();
      if (!document.hidden)
        void follow(client, stop.signal, (change) => setLive((old) => ({ ...old, ...change(old) })));
    };
    restart();
    document.addEventListener("visibilitychange", restart);
    return () => {
      stop.abort();
      document.removeEventListener("visibilitychange", restart);
    };
  }, [client]);
  return live;
}

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

const healthAfter = (error: unknown): Health => (error instanceof BadAnswerError ? "lying" : "failing");

async function follow(client: Client, signal: AbortSignal, update: Update): Promise<void> {
  const feed = new RoundFeed(client, update);
  signal.addEventListener("abort", () => feed.stop());
  update(() => ({ polling: "starting", feed: "starting" }));
  for (; !signal.aborted; await sleep(POLL_MS)) {
    const sampled = fetchWaits(signal);
    try {
      const [status, waits] = await Promise.all([client.status({ signal }), sampled]);
      signal.throwIfAborted();
      update(() => ({ status, waits, polling: "working" }));
      feed.keepUpWith(status);
    } catch (error) {
      if (error instanceof ForkError) update(() => ({ fork: error }));
      const declined = healthAfter(error) === "failing" && (await sampled).length > 0;
      if (!signal.aborted) update(() => ({ polling: declined ? "declined" : healthAfter(error) }));
    }
  }
}

async function fetchWaits(signal: AbortSignal): Promise<WaitSample[]> {
  try {
    const response = await fetch("explorer/waits.json", {
      signal: AbortSignal.any([signal, AbortSignal.timeout(WAITS_TIMEOUT_MS)]),
    });
    const samples = await response.json();
    return Array.isArray(samples) ? samples : [];
  } catch {
    return []; // their chart says that it has no data
  }
}

/** Takes one of the browser's few places for a stream, until the signal aborts. Only plain HTTP is short of them. */
async function mayStream(signal: AbortSignal): Promise<boolean> {
  if (location.protocol === "https:" || !navigator.locks) return true;
  for (let place = 0; place < MAX_STREAMS; place++) {
    const taken = await new Promise<boolean>((resolve) => {
      const hold = async (lock: Lock | null) => {
        resolve(lock !== null);
        if (lock && !signal.aborted) await new Promise((release) => signal.addEventListener("abort", release));
      };
      navigator.locks.request(`stream ${place}`, { ifAvailable: true }, hold).catch(() => resolve(true));
    });
    if (taken) return true;
  }
  return false;
}

/** Feeds rounds to the page, and notices when they stop coming. The SDK retries a refused stream in silence. */
class RoundFeed {
  readonly #client: Client;
  readonly #update: Update;
  #watching: AbortController | undefined;
  #next = 0;
  #certified = 0;
  /** Since when a round has been due. */
  #quietSince = performance.now();

  constructor(client: Client, update: Update) {
    this.#client = client;
    this.#update = update;
  }

  keepUpWith(status: Status): void {
    const { round } = status.latest.header;
    this.#certified = round;
    // After a sleep or an outage, skip ahead rather than verify every round that was missed.
    if (!this.#watching || round - this.#next > 2 * BACKFILL_ROUNDS) {
      void this.#watch(Math.max(0, round - BACKFILL_ROUNDS));
    }
    if (status.paused) this.#quietSince = performance.now();
    const patience = 5 * Math.max(1000, this.#client.network.roundMs) + FEED_GRACE_MS;
    if (performance.now() - this.#quietSince > patience) {
      this.#update(({ feed }) => ({ feed: feed === "lying" ? feed : "failing" }));
    }
  }

  stop(): void {
    this.#watching?.abort();
    this.#watching = undefined;
  }

  /** Streams the rounds if this page may hold a connection for that, and otherwise asks for each. */
  async *#rounds(from: number, signal: AbortSignal): AsyncGenerator<CertifiedRound> {
    if (await mayStream(signal)) yield* this.#client.watchRounds(from, { signal });
    else {
      for (let next = from; !signal.aborted; await sleep(ASK_EVERY_MS)) {
        if (next <= this.#certified) yield await this.#client.round(next++, { signal });
      }
    }
  }

  async #watch(from: number): Promise<void> {
    this.stop();
    this.#watching = new AbortController();
    this.#next = from;
    const { signal } = this.#watching;
    let rounds: CertifiedRound[] = [];
    try {
      for await (const round of this.#rounds(from, signal)) {
        if (signal.aborted) return;
        this.#next++;
        this.#quietSince = performance.now();
        rounds = [...rounds.slice(1 - MAX_ROUNDS), round];
        this.#update(() => ({ rounds, feed: "working" }));
        await sleep(0); // lets the page paint during a backfill
      }
    } catch (error) {
      if (signal.aborted) return;
      this.#update(() => ({ feed: healthAfter(error), ...(error instanceof ForkError && { fork: error }) }));
      this.stop();
    }
  }
}
