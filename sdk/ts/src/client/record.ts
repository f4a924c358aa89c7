// A refusal speaks for one send. An earlier one, by this wallet before a restart or by another of its processes, may
// still be on its way, and only the wallet can know of it. So no request is sent until it has recorded its state.

import { randomBytes } from "@noble/hashes/utils.js";
import { type Countdown, unlessAborted, within } from "../time.js";
import { fromHex, type Hash, hashOf, toHex } from "../verify/bytes.js";
import type { Spend } from "../verify/spend.js";
import { messageOf } from "./result.js";

/** One request for a spend of a state. It removes another's entry only if that is proved dead, so processes need no lock. */
export interface SentEntry {
  readonly stateId: Hash;
  /** 16 hex digits, drawn for this request. */
  readonly call: string;
}

/** A wallet's durable record of the spends that it has sent. Every program that spends with its keys must share it. */
export interface Sent {
  /** Resolves once the entries would survive a power cut. A spend is not sent unless it does. */
  add(entries: readonly SentEntry[]): Promise<void>;
  /** This need not be durable. */
  remove(entries: readonly SentEntry[]): Promise<void>;
  /** For each state, whether any entry of it remains. */
  has(stateIds: readonly Hash[]): Promise<readonly boolean[]>;
  /**
   * Every entry that remains of these states. Only with this can a client tell that a lost send had the last round that
   * has now passed. Without it, that spend stays "unknown", though `dead`.
   */
  list?(stateIds: readonly Hash[]): Promise<readonly SentEntry[]>;
}

/** What the record shows of other sends of a state. "partial" is none, in a record that has not seen its key's birth. */
export type OtherSends = "none" | "some" | "partial" | "unsure";

/** What tells each folder from its copies, which lack its later sends. */
export const origins = new WeakMap<Sent, (create: boolean) => Promise<string>>();

/**
 * An empty record looks the same whether nothing was sent or the wallet was restored without it. So a record vouches
 * only for a key whose birth it has seen. That is one more entry, under a hash that no state can have.
 */
function birthOf(owner: string, origin = ""): Hash {
  return hashOf(`keelstone/birth1 ${toHex(fromHex(owner))} ${origin}`);
}

/**
 * Tells a record that a key has just been made, and will spend only with this record. Call it before the key's first
 * spend, and never for one that is imported or restored. Without it, the record cannot show that the key has sent
 * nothing earlier, so a refusal or an expiry that rests on that comes as "unknown".
 *
 * A copy of a `sentInFolder` vouches for none of the original's keys. Keep any other store out of backups, or empty it
 * when it is restored.
 */
export async function noteNewKey(sent: Sent, owner: string): Promise<void> {
  await sent.add([{ stateId: birthOf(owner, await origins.get(sent)?.(true)), call: "0".repeat(16) }]);
}

/**
 * A call starts with its spend's last round, if it has one that fits in eight digits.
 * Any other call, an earlier release's too, is all random, and so names no given round.
 */
function prefixOf(lastRound: number | undefined): string {
  return lastRound && lastRound < 2 ** 32 ? lastRound.toString(16).padStart(8, "0") : "";
}

/** Asks for other sends of a state, and for its key's birth. `dead` is the prefix of the calls that are proved dead. */
type Question = { readonly stateId: Hash; readonly owner: string; readonly dead: string };

/** Removes the entries whose last round has been proved to have passed, whoever added them. */
async function removeDead(sent: Sent, asked: readonly Question[]): Promise<void> {
  const dead = asked.filter(({ dead }) => dead);
  if (dead.length === 0 || !sent.list) return;
  const starts = new Set(dead.map(({ stateId, dead }) => stateId + dead));
  const entries = await sent.list(dead.map(({ stateId }) => stateId));
  const gone = entries.filter(({ stateId, call }) => starts.has(stateId + call.slice(0, 8)));
  if (gone.length > 0) await sent.remove(gone);
}

/** Forgetting an accepted request's entry errs towards "unknown". */
const MAX_ACCEPTED = 1 << 14;

/** How long a request waits for a store, unless it cannot be sent without. */
const STORE_WAIT_MS = 2000;

function inTime<T>(work: Promise<T>, ms: number, signal?: AbortSignal): Promise<T> {
  return within(ms, signal, (limit) => unlessAborted(work, limit));
}

/** Settles as `work` does, or with undefined if that fails or takes too long. */
function ifPrompt<T>(work: Promise<T>, mostMs: number): Promise<T | undefined> {
  return inTime(work, Math.min(STORE_WAIT_MS, mostMs)).catch(() => undefined);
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

/** Makes the calls of some batches, one at a time, for as long as any has items. */
class Lane {
  readonly #batches: readonly Pick<Batch<never, unknown>, "empty" | "take">[];
  #writing = false;

  constructor(...batches: Pick<Batch<never, unknown>, "empty" | "take">[]) {
    this.#batches = batches;
  }

  ask<Item, Result>(batch: Batch<Item, Result>, item: Item): Promise<[Result, number]> {
    if (!this.#writing) queueMicrotask(() => void this.#write());
    this.#writing = true;
    return batch.join(item);
  }

  /** All are taken at once, so that no question passes its removal. */
  async #write(): Promise<void> {
    while (this.#batches.some((batch) => !batch.empty)) {
      for (const call of this.#batches.map((batch) => batch.take())) await call();
    }
    this.#writing = false;
  }
}

type Add = (entries: readonly SentEntry[]) => Promise<void>;

/** Each folder's other way to record entries, which is for good. */
export const markers = new WeakMap<Sent, Add>();

/**
 * Also makes marks if a folder's `add` takes too long, and succeeds with whichever does first.
 * For as long as that call has not ended, later ones make only marks.
 */
function markingIfSlow(add: Add, mark: Add, patienceMs: number): Add {
  let busy = false;
  return async (entries) => {
    if (busy) return mark(entries);
    busy = true;
    const adding = add(entries).finally(() => {
      busy = false;
    });
    await ifPrompt(adding, patienceMs);
    return busy ? Promise.any([adding, mark(entries)]).catch(() => adding) : adding;
  };
}

/** A client's writer. Whatever queues up during a sync shares the next, so a stream does not sync for each spend. */
export class Recorder {
  readonly #adds: Batch<SentEntry, void>;
  readonly #removals: Batch<SentEntry, void>;
  /** Each draws two answers: whether the state has an entry, and whether its key's birth has. */
  readonly #questions: Batch<Question, readonly boolean[]>;
  /** By state, the entry of a request that ended "accepted" with no stray try. An expiry of that spend ends it too. */
  readonly #accepted = new Map<Hash, SentEntry>();
  /** Additions have their own, so that nothing else holds a spend up. */
  readonly #adding: Lane;
  readonly #removing: Lane;

  /** After `timeoutMs` it gives an addition up, and goes on to the next. */
  constructor(sent: Sent, timeoutMs: number) {
    const [plain, mark] = [async (entries: readonly SentEntry[]) => sent.add(entries), markers.get(sent)];
    const add = mark ? markingIfSlow(plain, mark, timeoutMs / 2) : plain;
    this.#adds = new Batch((entries) => inTime(add(entries), Math.max(timeoutMs || 0, 2 * STORE_WAIT_MS)));
    this.#removals = new Batch((entries) => sent.remove(entries));
    this.#questions = new Batch(async (asked) => {
      await removeDead(sent, asked);
      const origin = await origins.get(sent)?.(false);
      return sent.has(asked.flatMap(({ stateId, owner }) => [stateId, birthOf(owner, origin)]));
    });
    this.#adding = new Lane(this.#adds);
    this.#removing = new Lane(this.#removals, this.#questions);
  }

  /** Records a request that is about to be sent. If this throws, the request must not be. */
  async begin(
    stateId: Hash,
    { owner, lastRound }: Spend,
    clock: Countdown,
    signal: AbortSignal | undefined,
  ): Promise<Recorded> {
    const prefix = prefixOf(lastRound);
    const entry = { stateId, call: prefix + toHex(randomBytes(8)).slice(prefix.length) };
    const added = this.#adding.ask(this.#adds, entry);
    const remove = () => this.#removing.ask(this.#removals, entry);
    await inTime(added, clock.leftMs, signal).catch(async (error) => {
      if (signal?.aborted) await ifPrompt(added.then(remove), clock.leftMs);
      throw new Error(`the record of sends cannot be kept: ${messageOf(error)}`);
    });
    return {
      noteAccepted: () => {
        if (this.#accepted.size >= MAX_ACCEPTED) this.#accepted.clear();
        this.#accepted.set(stateId, entry);
      },
      withdrawAccepted: () => {
        const earlier = this.#accepted.get(stateId);
        this.#accepted.delete(stateId);
        if (earlier) this.#removing.ask(this.#removals, earlier).catch(() => {}); // it then stays, and shows
      },
      withdraw: async () => {
        await ifPrompt(remove(), clock.leftMs);
      },
      withdrawAndLook: async (dead) => {
        const question = { stateId, owner, dead: dead ? prefix : "" };
        const both = Promise.all([remove(), this.#removing.ask(this.#questions, question)]);
        const [, [remain, at] = [[], 0]] = (await ifPrompt(both, clock.leftMs)) ?? [];
        if (remain[2 * at] !== false) return remain[2 * at] ? "some" : "unsure";
        return remain[2 * at + 1] ? "none" : "partial";
      },
    };
  }
}

/** A request's entry. It stays for ever if something that the request sent may be certified. No call fails. */
export interface Recorded {
  /** Its spend is accepted, and no other try of it is astray. */
  noteAccepted(): void;
  /** The spend that such a request had accepted has expired. */
  withdrawAccepted(): void;
  /** Nothing that it sent can be certified. */
  withdraw(): Promise<void>;
  /** If its signature is `dead`, so is every other send with that last round. */
  withdrawAndLook(dead: boolean): Promise<OtherSends>;
}
