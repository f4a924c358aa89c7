import type { Client } from "../client/client.js";
import type { CallOptions, LookupOptions } from "../client/options.js";
import { UnavailableError } from "../client/result.js";
import { throwIfAborted } from "../stop.js";
import { pause } from "../time.js";
import { type Bundle, MAX_BUNDLE_STATES } from "../verify/bundle.js";
import type { Hash } from "../verify/bytes.js";
import type { State } from "../verify/verifier.js";
import { type Deal, Facts } from "./deal.js";
import { newNonce } from "./keys.js";
import { hashFor, MAX_HISTORY, MAX_LEGS } from "./terms.js";

/**
 * How long a call waits for its token's limits with no progress.
 * The slowest is a phone's ration of proofs that show another state: one in 128 s.
 */
const RATION_WAIT_MS = 180_000;
const RETRY_MS = 1000;
/** Eight times the facts that the largest payment rests on. */
const MAX_CACHED = 8 * MAX_LEGS * MAX_HISTORY;

const isRefusal = (error: unknown, refusal: string) => error instanceof UnavailableError && error.refusal === refusal;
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

  constructor({ client, proved }: { client: Client; proved: Facts }, options: CallOptions) {
    this.#client = client;
    this.#cache = proved;
    this.#options = options;
  }

  /** Adds the cached answers about a deal's legs that bear on it as they always will. */
  recall({ ids, parties }: Deal): this {
    for (const id of ids) if (!this.#cache.isOpen(id, parties.lastRound)) this.known.copy(this.#cache, id);
    return this;
  }

  /**
   * Proves the first states of a list. No gateway says how many its
   * token allows at once, so it asks for half as many after each refusal.
   */
  async next(ids: readonly Hash[], terms: LookupOptions = {}): Promise<Bundle> {
    for (const began = performance.now(); ; ) {
      const some = ids.slice(0, this.#size);
      try {
        const bundle = await this.#client.prove(some, { ...this.#options, ...terms });
        this.#add(...bundle.states);
        return bundle;
      } catch (error) {
        const limited = isRateLimit(error);
        const tooMany = limited || isRefusal(error, "invalid") || isRefusal(error, "unauthorized");
        if (some.length > 1 && tooMany) this.#size = Math.ceil(some.length / 2);
        else if (!limited || performance.now() - began > RATION_WAIT_MS) throw error;
      }
    }
  }

  /**
   * Whether `next` has failed over that one state, as a made-up one is still proved. A caller with
   * no token is refused a proof of "unspent" that shows another state, and never a proof of "spent".
   */
  async isWithheld(failure: unknown): Promise<boolean> {
    if (!isRefusal(failure, "unauthorized")) return false;
    this.#size = MAX_BUNDLE_STATES;
    return this.#client.prove([hashFor("probe", newNonce())], this.#options).then(Boolean, () => false);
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
    await this.all(open, { minRound });
    const isUnspent = (id: Hash) => known.unspentAt(id) >= Math.max(minRound, 1);
    await this.#search(deal, minRound, () => known.notSpent(deal.ids).some(isUnspent));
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
    for (let left = this.known.notSpent(deal.ids), progressed = performance.now(); ; ) {
      const refused = new Map<Hash, unknown>();
      const lookUp = async (id: Hash) => {
        this.#add(await this.#client.lookup(id, { ...this.#options, minRound }));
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

  #add(...states: readonly State[]): void {
    const { spent, unspent } = this.#cache;
    if (spent.size + unspent.size > MAX_CACHED) for (const answers of [spent, unspent]) answers.clear();
    for (const facts of [this.known, this.#cache]) facts.add(...states);
  }
}
