import type { Client } from "../client/client.js";
import type { CallOptions, LookupOptions } from "../client/options.js";
import { UnavailableError } from "../client/result.js";
import type { Refusal } from "../machine/events.js";
import { MIN_RETRY_MS } from "../machine/waits.js";
import { throwIfAborted } from "../stop.js";
import { pause } from "../time.js";
import { type Bundle, MAX_BUNDLE_STATES } from "../verify/bundle.js";
import type { Hash } from "../verify/bytes.js";
import type { State } from "../verify/verifier.js";
import { type Allowance, madeUpState } from "./burst.js";
import { type Deal, Facts } from "./deal.js";
import { type Detour, OutOfReachError, RationedError } from "./detour.js";
import { Priority } from "./priority.js";
import { throwAny } from "./shelf.js";
import { MAX_HISTORY, MAX_LEGS } from "./terms.js";

/**
 * How long a call waits for its token's limits with no progress.
 * The slowest is a phone's ration of proofs that show another state: one in 128 s.
 */
const RATION_WAIT_MS = 180_000;
/** How long a bundle waits for the token's rate at one gateway, before it tries others that may be silent. */
const RATE_WAIT_MS = 2000;
const RETRY_MS = 1000;
/** Eight times the facts that the largest payment rests on. */
const MAX_CACHED = 8 * MAX_LEGS * MAX_HISTORY;

const isRefusal = (error: unknown, refusal: string) => error instanceof UnavailableError && error.refusal === refusal;
/** Bundles double again after this many with no refusal, which is more than it takes to single out one state. */
const GROW_AFTER = 8;

export const isRateLimit = (error: unknown) => isRefusal(error, "rate limited");

/**
 * Gathers the facts for one call, within the limits of the wallet's token.
 *
 * Other parties choose the states in a deal, and can make each proof of "unspent" one that gateways
 * ration. A proof of "spent" never is. So an inquiry asks for no more "unspent" than decides the matter.
 */
export class Inquiry {
  readonly known = new Facts();
  readonly #client: Client;
  /** What the wallet has proved, so that a call which ran out of time gets further when it is repeated. */
  readonly #cache: Facts;
  readonly #options: CallOptions;
  /** Of the next bundle. */
  #size = MAX_BUNDLE_STATES;
  /** Bundles since the last refusal. */
  #served = 0;
  /** The states whose proofs a gateway has refused, and the round as of which that implies that each is unspent. */
  readonly #withheld = new Map<Hash, number>();
  /** If set, it passes over what it would otherwise wait for. */
  detour: Detour | undefined;
  /** Set if it is `sync`'s, which gives way. */
  routine: Allowance | undefined;
  readonly #priority: Priority;

  constructor(
    { client, proved, priority }: { client: Client; proved: Facts; priority: Priority },
    options: CallOptions,
    detour?: Detour,
  ) {
    this.detour = detour;
    this.#priority = priority;
    this.#client = client;
    this.#cache = proved;
    this.#options = options;
  }

  /** For a step of `sync`, which therefore does not give way to it. */
  static forSync({ client, proved }: { client: Client; proved: Facts }, options: CallOptions, detour?: Detour) {
    return new Inquiry({ client, proved, priority: new Priority() }, options, detour);
  }

  /** Adds the cached answers about a deal's legs that bear on it as they always will. */
  recall({ ids, parties }: Deal): this {
    for (const id of ids) if (!this.#cache.isOpen(id, parties.lastRound)) this.known.copy(this.#cache, id);
    return this;
  }

  /**
   * Proves the first states of a list. No gateway says how many its token allows at once, so it
   * asks for half as many after each refusal. One gateway's is enough for that, as the others may be down.
   */
  async next(ids: readonly Hash[], terms: LookupOptions = {}): Promise<Bundle> {
    const [wanted, { signal }] = [performance.now(), this.#options];
    const mustYield = () => this.routine && this.#priority.holdsBack(wanted);
    for (let began = wanted; ; ) {
      for (; mustYield() && !signal?.aborted; began = performance.now()) await pause(MIN_RETRY_MS, signal);
      const count = Math.min(this.#size, ids.length);
      const some = ids.slice(0, (await this.routine?.wait(this.#client, count, this.#options)) ?? count);
      let againMs = 0;
      const giveUp = (why: Refusal, _: string, waitMs: number) => {
        this.#served = 0;
        if (why === "rate limited" && !this.routine) this.#priority.press();
        if (why === "rate limited" && (performance.now() - began < RATE_WAIT_MS || mustYield()))
          againMs = Math.max(waitMs, MIN_RETRY_MS);
        return againMs > 0 || (some.length > 1 && (why === "invalid" || why === "unauthorized"));
      };
      try {
        const bundle = await (this.detour ?? this.#client).prove(some, { ...this.#options, ...terms, giveUp });
        this.add(...bundle.states);
        this.routine?.use(some.length);
        if (++this.#served >= GROW_AFTER) this.#size = Math.min(2 * this.#size, MAX_BUNDLE_STATES);
        return bundle;
      } catch (error) {
        const limited = isRateLimit(error);
        if (limited && againMs > 0) {
          await pause(againMs, this.#options.signal);
          continue;
        }
        const tooMany = limited || isRefusal(error, "invalid") || isRefusal(error, "unauthorized");
        if (some.length > 1 && tooMany) this.#size = Math.ceil(some.length / 2);
        else if (!limited || performance.now() - began > RATION_WAIT_MS || error instanceof RationedError) throw error;
      }
    }
  }

  /**
   * Asks about every state of a list, and passes over those that it cannot have proved. It reports
   * each bundle's states as they are answered, and each state whose proof is withheld with that refusal.
   */
  async survey(ids: readonly Hash[], minRound: number, report?: (asked: Hash[], refusal?: unknown) => Promise<void>) {
    for (const left = [...ids]; left[0]; ) {
      const reached = Math.max(this.#cache.round, minRound, 1);
      let [count, refusal] = [1, undefined as unknown];
      try {
        count = (await this.next(left, { minRound })).states.length;
      } catch (error) {
        const shards = error instanceof OutOfReachError && this.detour?.byShard(left);
        if (shards && shards.size > 1) {
          const failures: unknown[] = [];
          for (const some of shards.values()) await this.survey(some, minRound, report).catch((e) => failures.push(e));
          return throwAny(failures);
        }
        if (!(await this.#isWithheld(error))) throw error;
        this.#withheld.set(left[0], reached);
        refusal = error;
      }
      const asked = left.splice(0, count);
      await report?.(asked, refusal);
    }
  }

  /** Those of some states that are neither known to be spent, nor withheld. */
  provable(ids: readonly Hash[]): Hash[] {
    return this.known.notSpent(ids).filter((id) => !this.#withheld.has(id));
  }

  /** The newest round in which a state was unspent, by a proof or only by a gateway's word, or 0. */
  heardAt(id: Hash): number {
    return Math.max(this.known.unspentAt(id), this.#withheld.get(id) ?? 0);
  }

  /**
   * Whether `next` has failed over that one state. Gateways ration the proofs of "unspent" that show another
   * state, and never a proof of "spent". A caller with no token gets none, though a made-up state is still proved.
   */
  async #isWithheld(failure: unknown): Promise<boolean> {
    if (!isRefusal(failure, "unauthorized")) return failure instanceof RationedError;
    this.#size = MAX_BUNDLE_STATES;
    const probe = await this.#client.prove([madeUpState()], this.#options).catch(() => undefined);
    this.#cache.add(...(probe?.states ?? []));
    return probe !== undefined;
  }

  /** In turn, as a gateway cuts off a caller that keeps asking far beyond its rate. */
  async *bundles(ids: readonly Hash[], terms?: LookupOptions): AsyncGenerator<Bundle, void> {
    for (let at = 0; at < ids.length; ) {
      const bundle = await this.next(ids.slice(at, at + MAX_BUNDLE_STATES), terms);
      at += bundle.states.length;
      yield bundle;
    }
  }

  /** Proves every state of a list. */
  async all(ids: readonly Hash[], terms?: LookupOptions): Promise<void> {
    for await (const _ of this.bundles(ids, terms));
  }

  /**
   * Proves that some states are spent, or that one of them is not. A client with a maxAgeMs
   * may be given an "unspent" from before the spend, so it takes only a confirmed one.
   */
  async allSpent(ids: readonly Hash[]): Promise<void> {
    for await (const { states } of this.bundles(this.known.notSpent(ids), { confirmed: true })) {
      if (states.some(({ outcome }) => outcome === "unspent")) return;
    }
  }

  /**
   * Learns how a deal stands, and what has become of the wallet's own legs. One leg that is still unspent shows
   * that it has not committed, and from its last round on that it has aborted, so the search ends there.
   */
  async standing(deal: Deal, own: readonly Hash[], minRound = 0): Promise<void> {
    const { known } = this;
    const open = own.filter((id) => known.isOpen(id, deal.parties.lastRound));
    const failures: unknown[] = [];
    await this.survey(open, minRound).catch((error) => {
      if (!(error instanceof OutOfReachError)) throw error;
      failures.push(error);
    });
    const isUnspent = (id: Hash) => known.unspentAt(id) >= Math.max(minRound, 1);
    await this.#search(deal, minRound, () => known.notSpent(deal.ids).some(isUnspent));
    throwAny(failures);
  }

  /** Looks for a leg that shows that a deal has aborted. It gives up only on confirmed answers. */
  async findAbort(deal: Deal): Promise<void> {
    await this.#search(deal, 0, () => false);
    if (!deal.decide(this.known)) await this.all(this.known.notSpent(deal.ids), { confirmed: true });
  }

  /**
   * Looks a deal's legs up, a few at a time, until it is decided or enough is known. It passes
   * over a leg whose proof is refused, since another may do, and waits only if none does.
   */
  async #search(deal: Deal, minRound: number, enough: () => boolean): Promise<void> {
    const done = () => deal.decide(this.known) !== undefined || enough();
    for (let left = this.provable(deal.ids), progressed = performance.now(); ; ) {
      const refused = new Map<Hash, unknown>();
      const lookUp = async (id: Hash) => {
        this.add(await (this.detour ?? this.#client).lookup(id, { ...this.#options, minRound }));
        progressed = performance.now();
      };
      for (let width = 1; left.length > 0 && !done(); width *= 2) {
        await Promise.all(left.splice(0, width).map((id) => lookUp(id).catch((error) => refused.set(id, error))));
      }
      if (done() || refused.size === 0) return;
      const failures = [...refused.values()];
      if (!failures.some(isRateLimit) || performance.now() - progressed > RATION_WAIT_MS) throw failures[0];
      await pause(RETRY_MS * Math.min(refused.size, 5), this.#options.signal);
      throwIfAborted(this.#options.signal);
      left = [...refused.keys()];
    }
  }

  /** Notes verified answers, for this call and for later ones. */
  add(...states: readonly State[]): void {
    const { spent, unspent } = this.#cache;
    if (spent.size + unspent.size > MAX_CACHED) for (const answers of [spent, unspent]) answers.clear();
    for (const facts of [this.known, this.#cache]) facts.add(...states);
  }
}
