// Keeps the page's view of the network up to date. It asks for nothing while the tab is hidden.

import { BadAnswerError, type CertifiedRound, type Client, type Status } from "@keelstone/sdk";
import { useEffect, useState } from "preact/hooks";

/** How much time the charts show. */
export const WINDOW_MS = 60_000;
const POLL_MS = 1000;
const WAITS_TIMEOUT_MS = 3000;
/** Each round costs five signature checks, so a new page fetches only this many old ones. */
const BACKFILL_ROUNDS = 60;
/** A window of the shortest rounds. */
const MAX_ROUNDS = 1200;

export interface WaitSample {
  readonly time_ms: number;
  readonly spends: number;
  readonly p50_ms: number;
  readonly p99_ms: number;
}

export interface Live {
  readonly condition: "connecting" | "live" | "paused" | "unreachable" | "lying";
  /** The last status that the gateway gave. */
  readonly status?: Status;
  /** Consecutive verified rounds, oldest first. */
  readonly rounds: readonly CertifiedRound[];
  readonly waits: readonly WaitSample[];
}

type Update = (change: (live: Live) => Partial<Live>) => void;

export function useLive(client: Client): Live {
  const [live, setLive] = useState<Live>({ condition: "connecting", rounds: [], waits: [] });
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

async function follow(client: Client, signal: AbortSignal, update: Update): Promise<void> {
  let watch: RoundWatch | undefined;
  for (; !signal.aborted; await sleep(POLL_MS)) {
    try {
      const [status, waits] = await Promise.all([client.status({ signal }), fetchWaits(signal)]);
      update(() => ({ status, waits, condition: status.paused ? "paused" : "live" }));
      // After a sleep or an outage, skip ahead rather than verify every round that was missed.
      const { round } = status.latest.header;
      if (!watch || watch.ended || round - watch.next > 2 * BACKFILL_ROUNDS) {
        watch?.stop();
        watch = new RoundWatch(client, Math.max(0, round - BACKFILL_ROUNDS), update);
      }
    } catch (error) {
      if (!signal.aborted) update(() => ({ condition: error instanceof BadAnswerError ? "lying" : "unreachable" }));
    }
  }
  watch?.stop();
}

async function fetchWaits(signal: AbortSignal): Promise<WaitSample[]> {
  const response = await fetch("explorer/waits.json", {
    signal: AbortSignal.any([signal, AbortSignal.timeout(WAITS_TIMEOUT_MS)]),
  });
  return response.json();
}

/** Feeds rounds to the page, from one on. */
class RoundWatch {
  next: number;
  ended = false;
  readonly #stop = new AbortController();

  constructor(client: Client, from: number, update: Update) {
    this.next = from;
    this.#run(client, update)
      .catch((error) => update(() => ({ condition: error instanceof BadAnswerError ? "lying" : "unreachable" })))
      .finally(() => {
        this.ended = true;
      });
  }

  stop(): void {
    this.#stop.abort();
  }

  async #run(client: Client, update: Update): Promise<void> {
    let rounds: CertifiedRound[] = [];
    for await (const round of client.watchRounds(this.next, { signal: this.#stop.signal })) {
      this.next++;
      rounds = [...rounds.slice(1 - MAX_ROUNDS), round];
      update(() => ({ rounds }));
      await sleep(0); // lets the page paint during a backfill
    }
  }
}
