// A refusal speaks for one send. An earlier one, by this wallet before a restart or by another of its processes, may
// still be on its way, and only the wallet can know of it. So each request records its state before it sends.

import { randomBytes } from "@noble/hashes/utils.js";
import { unlessAborted, within } from "../time.js";
import { type Hash, toHex } from "../verify/bytes.js";

/** One request for a spend of a state. Each adds and removes only its own entry, so processes need no lock. */
export interface SentEntry {
  readonly stateId: Hash;
  /** 16 hex digits, drawn for this request. */
  readonly call: string;
}

/** A wallet's durable record of the spends that it has sent. Every program that spends with its keys must share it. */
export interface Sent {
  /** Resolves once the entries would survive a power cut. */
  add(entries: readonly SentEntry[]): Promise<void>;
  /** This need not be durable. */
  remove(entries: readonly SentEntry[]): Promise<void>;
  /** For each state, whether any entry of it remains. */
  has(stateIds: readonly Hash[]): Promise<readonly boolean[]>;
}

/** What the record shows of other sends of a state. */
export type OtherSends = "none" | "some" | "unsure";

/** A store that hangs delays a request by this much, and never blocks it. */
export const STORE_WAIT_MS = 2000;

/** Settles as `work` does, or with undefined if that fails or takes too long. */
export function ifPrompt<T>(work: Promise<T>, signal?: AbortSignal): Promise<T | undefined> {
  return within(STORE_WAIT_MS, signal, (limit) => unlessAborted(work, limit)).catch(() => undefined);
}

/** The items that wait for one call of a store. */
class Batch<Item, Result> {
  readonly #call: (items: Item[]) => Promise<Result>;
  #waiting: { item: Item; done(result: Result, at: number): void; fail(error: unknown): void }[] = [];

  constructor(call: (items: Item[]) => Promise<Result>) {
    this.#call = call;
  }

  get empty(): boolean {
    return this.#waiting.length === 0;
  }

  /** Resolves with the call's result, and the item's place in it. */
  join(item: Item): Promise<[Result, number]> {
    return new Promise((resolve, fail) => this.#waiting.push({ item, done: (...answer) => resolve(answer), fail }));
  }

  /** Takes the items that wait now, and returns what makes their call. */
  take(): () => Promise<void> {
    const taken = this.#waiting.splice(0);
    return async () => {
      if (taken.length === 0) return;
      try {
        const result = await this.#call(taken.map(({ item }) => item));
        for (const [at, { done }] of taken.entries()) done(result, at);
      } catch (error) {
        for (const { fail } of taken) fail(error);
      }
    };
  }
}

/** A client's one writer. Whatever queues up during a sync shares the next, so a stream does not sync for each spend. */
export class Recorder {
  readonly #adds: Batch<SentEntry, void>;
  readonly #removals: Batch<SentEntry, void>;
  readonly #questions: Batch<Hash, readonly boolean[]>;
  #writing = false;

  constructor(sent: Sent) {
    this.#adds = new Batch((entries) => sent.add(entries));
    this.#removals = new Batch((entries) => sent.remove(entries));
    this.#questions = new Batch((stateIds) => sent.has(stateIds));
  }

  /** Records a request that is about to be sent. */
  async begin(stateId: Hash, signal: AbortSignal | undefined): Promise<Recorded> {
    const entry = { stateId, call: toHex(randomBytes(8)) };
    const added = (await ifPrompt(this.#ask(this.#adds, entry), signal)) !== undefined;
    return {
      keep: async () => {
        if (!added) await ifPrompt(this.#ask(this.#adds, entry));
      },
      withdraw: async () => {
        await ifPrompt(this.#ask(this.#removals, entry));
      },
      withdrawAndLook: async () => {
        const both = Promise.all([this.#ask(this.#removals, entry), this.#ask(this.#questions, stateId)]);
        const [, [remain, at] = [[], 0]] = (await ifPrompt(both)) ?? [];
        if (remain[at]) return "some";
        return added && remain[at] === false ? "none" : "unsure";
      },
    };
  }

  #ask<Item, Result>(batch: Batch<Item, Result>, item: Item): Promise<[Result, number]> {
    if (!this.#writing) queueMicrotask(() => void this.#write());
    this.#writing = true;
    return batch.join(item);
  }

  /** All three are taken at once, so that no removal passes its addition, and no question its removal. */
  async #write(): Promise<void> {
    const batches = [this.#adds, this.#removals, this.#questions];
    while (batches.some((batch) => !batch.empty)) {
      for (const call of batches.map((batch) => batch.take())) await call();
    }
    this.#writing = false;
  }
}

/** The three ways in which a recorded request ends. None of them fails. */
export interface Recorded {
  /** Something that it sent may be certified, so its entry stays for ever. One that could not be added is tried again. */
  keep(): Promise<void>;
  /** Nothing that it sent can be certified. */
  withdraw(): Promise<void>;
  withdrawAndLook(): Promise<OtherSends>;
}
