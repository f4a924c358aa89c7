import type { Ask, Ending } from "../machine/events.js";
import { Memory } from "../machine/memory.js";
import type { SentSpends } from "../machine/sent.js";
import { throwIfAborted } from "../stop.js";
import { type Hash, parseHash } from "../verify/bytes.js";
import type { Spend } from "../verify/spend.js";
import { Currency } from "./currency.js";
import { Expiries } from "./expiry.js";
import { LookupRequest } from "./lookup.js";
import type { Nonces } from "./nonce.js";
import { type CallOptions, freshnessOf, type LookupOptions, type Settings } from "./options.js";
import type { Recorded, Recorder } from "./record.js";
import type { Request } from "./request.js";
import { type Accepted, type LookupResult, messageOf, type SpendResult } from "./result.js";
import type { Rotation } from "./rotation.js";
import { SpendRequest, type SpendTerms } from "./spend.js";
import { type Carriers, type Depot, Trip } from "./trip.js";
import type { Trust } from "./trust.js";

/** A datagram costs a socket and a key exchange for each request. With this many under way, more go by HTTPS. */
const MAX_BY_DATAGRAM = 32;

/** What a client's calls and streams share. */
export interface Shared {
  readonly settings: Settings;
  readonly trust: Trust;
  readonly sent: SentSpends;
  readonly recorder: Recorder | undefined;
  readonly nonces: Nonces;
}

/** Runs each spend and lookup through the state machine, over one set of carriers. */
export class Courier {
  readonly #shared: Shared;
  readonly #depot: Depot;
  #underWay = 0;

  constructor(shared: Shared, rotation: Rotation, carriers: Carriers) {
    const { settings, trust, sent } = shared;
    const memory = new Memory({ ...settings, random: Math.random }, rotation, sent);
    this.#shared = shared;
    this.#depot = { trust, rotation, carriers, memory, expiries: new Expiries(trust) };
  }

  spend(spend: Spend, options: CallOptions, onAccepted?: (accepted: Accepted) => void): Promise<SpendResult> {
    return this.#spend(spend, options, { untilAccepted: false, onAccepted }) as Promise<SpendResult>;
  }

  submit(spend: Spend, options: CallOptions): Promise<SpendResult | Accepted> {
    return this.#spend(spend, options, { untilAccepted: true });
  }

  async lookup(stateId: Hash, options: LookupOptions): Promise<LookupResult> {
    const request = this.#lookupOf(parseHash(stateId, "the state ID"), options);
    const ending = await this.#pursue(request, options, performance.now());
    if (ending.outcome !== "answer") throwIfAborted(options.signal);
    return request.end(ending);
  }

  /** Takes a lookup as far as its sending, which leaves a key or a connection, and the choice of a gateway. */
  async prepare(options: CallOptions): Promise<void> {
    await this.#pursue(this.#lookupOf(this.#shared.settings.network, {}), options, performance.now(), true);
  }

  #lookupOf(stateId: Hash, options: LookupOptions): LookupRequest {
    const { settings, nonces } = this.#shared;
    return new LookupRequest(stateId, new Currency(nonces.next(), freshnessOf(options, settings)));
  }

  async #spend(spend: Spend, options: CallOptions, terms: Pick<SpendTerms, "untilAccepted" | "onAccepted">) {
    const { settings, nonces, recorder } = this.#shared;
    const began = performance.now();
    const request = new SpendRequest(spend, { ...settings, ...terms, nonces });
    let recorded: Recorded | undefined;
    try {
      recorded = await recorder?.begin(request.stateId, options.timeoutMs ?? settings.timeoutMs, options.signal);
    } catch (error) {
      return request.withheld(
        options.signal?.aborted ? "it was cancelled" : `the record of sends cannot be kept: ${messageOf(error)}`,
      );
    }
    const ending = await this.#pursue(request, options, began);
    await request.settle(ending, recorded);
    return request.end(ending);
  }

  async #pursue(request: Request<unknown>, options: CallOptions, began: number, openOnly = false): Promise<Ending> {
    const { carriers, rotation, trust } = this.#depot;
    request.floor = await trust.floor();
    const timeoutMs = (options.timeoutMs ?? this.#shared.settings.timeoutMs) || 0; // NaN would never be up
    const byDatagram = carriers.datagram && (this.#underWay < MAX_BY_DATAGRAM || !carriers.https);
    const ask: Ask = {
      ...request.question,
      id: request.stateId,
      carrier: byDatagram ? "datagram" : carriers.stream ? "stream" : "https",
      mayUseHttps: carriers.https !== undefined,
      // The wait for the wallet's stores counts, but a store that hangs does not use up the spend's time.
      timeoutMs: Math.max(timeoutMs - (performance.now() - began), timeoutMs / 2),
      patient: options.timeoutMs === undefined && this.#shared.settings.patient,
    };
    rotation.start();
    const counts = openOnly ? 0 : 1;
    this.#underWay += counts;
    try {
      return await new Promise<Ending>((done) => new Trip(this.#depot, request, ask, options.signal, openOnly, done));
    } finally {
      this.#underWay -= counts;
    }
  }
}
