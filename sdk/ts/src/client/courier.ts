import type { Ask, Ending } from "../machine/events.js";
import { Memory } from "../machine/memory.js";
import type { SentSpends } from "../machine/sent.js";
import { throwIfAborted } from "../stop.js";
import { Countdown, pause } from "../time.js";
import { type Hash, parseHash } from "../verify/bytes.js";
import type { Spend } from "../verify/spend.js";
import { Currency } from "./currency.js";
import { Expiries } from "./expiry.js";
import { LookupRequest } from "./lookup.js";
import type { Nonces } from "./nonce.js";
import { type CallOptions, defaultTimeoutMs, freshnessOf, type LookupOptions, type Settings } from "./options.js";
import type { Recorded, Recorder } from "./record.js";
import type { Request } from "./request.js";
import { type Accepted, type LookupResult, messageOf, type SpendResult } from "./result.js";
import type { Rotation } from "./rotation.js";
import { SpendRequest, type SpendTerms } from "./spend.js";
import { type Carriers, type Depot, Trip } from "./trip.js";
import type { Trust } from "./trust.js";
import { type Doors, LEAST_RETURN_MS, Lines, NoTurnError, type Turn } from "./turns.js";

/** A datagram costs a socket and a key exchange for each request. With this many under way, more go by HTTPS. */
const MAX_BY_DATAGRAM = 32;

/** How long awaitTurn waits if it is given no timeout. */
const LONGEST_LINE_MS = 3_600_000;
/** With this much time left, a refused spend asks for a turn however it was refused. */
const PATIENT_FROM_MS = 60_000;

/** What a client's calls and streams share. */
export interface Shared {
  readonly settings: Settings;
  readonly trust: Trust;
  readonly sent: SentSpends;
  readonly recorder: Recorder | undefined;
  readonly nonces: Nonces;
}

const foundNoRoom = ({ outcome, refusal }: Ending) => outcome === "refused" && refusal === "overloaded";
const reachedNobody = ({ outcome, refusal, clean }: Ending) => clean && outcome !== "answer" && !refusal;

/** Runs each spend and lookup through the state machine, over one set of carriers. */
export class Courier {
  readonly #shared: Shared;
  readonly #depot: Depot;
  /** Absent for a stream, whose spends take no turns. */
  readonly #lines: Lines | undefined;
  /** From awaitTurn, for the next spend. */
  #turn: Turn | undefined;
  #underWay = 0;

  constructor(shared: Shared, rotation: Rotation, carriers: Carriers, doors?: Doors) {
    const { settings, trust, sent } = shared;
    const memory = new Memory({ ...settings, random: Math.random }, rotation, sent);
    this.#shared = shared;
    this.#depot = { trust, rotation, carriers, memory, expiries: new Expiries(trust) };
    this.#lines = doors && new Lines(memory, rotation, doors);
  }

  async awaitTurn(options: CallOptions): Promise<void> {
    const clock = new Countdown(Math.min(options.timeoutMs ?? LONGEST_LINE_MS, LONGEST_LINE_MS) || 0);
    const held = this.#turn ?? { gateway: this.#depot.rotation.current };
    this.#turn = undefined;
    this.#turn = await this.#lines?.wait(held, clock, options, false);
  }

  spend(spend: Spend, options: CallOptions, onAccepted?: (accepted: Accepted) => void): Promise<SpendResult> {
    return this.#spend(spend, options, { untilAccepted: false, onAccepted }) as Promise<SpendResult>;
  }

  submit(spend: Spend, options: CallOptions): Promise<SpendResult | Accepted> {
    return this.#spend(spend, options, { untilAccepted: true });
  }

  async lookup(stateId: Hash, options: LookupOptions): Promise<LookupResult> {
    const request = this.#lookupOf(parseHash(stateId, "the state ID"), options);
    const ending = await this.#pursue(request, options, await this.#begin(request, options));
    if (ending.outcome !== "answer") throwIfAborted(options.signal);
    return request.end(ending);
  }

  /** Takes a lookup as far as its sending, which leaves a key or a connection, and the choice of a gateway. */
  async prepare(options: CallOptions): Promise<void> {
    const request = this.#lookupOf(this.#shared.settings.network, {});
    const clock = await this.#begin(request, options).catch(() => undefined); // the next call says why
    if (clock) await this.#pursue(request, options, clock, true);
  }

  /** Starts a request's one timeout, and waits for the stored round. If this throws, nothing may be sent. */
  async #begin(request: Request<unknown>, { timeoutMs, signal }: CallOptions): Promise<Countdown> {
    const clock = new Countdown((timeoutMs ?? this.#shared.settings.timeoutMs) || 0); // NaN would never be up
    request.floor = await this.#shared.trust.floor(clock.leftMs, signal);
    return clock;
  }

  #lookupOf(stateId: Hash, options: LookupOptions): LookupRequest {
    const { settings, nonces } = this.#shared;
    return new LookupRequest(stateId, new Currency(nonces.next(), freshnessOf(options, settings)));
  }

  async #spend(spend: Spend, options: CallOptions, terms: Pick<SpendTerms, "untilAccepted" | "onAccepted">) {
    const { settings, nonces, recorder } = this.#shared;
    const request = new SpendRequest(spend, { ...settings, ...terms, nonces });
    let clock: Countdown;
    let recorded: Recorded | undefined;
    try {
      clock = await this.#begin(request, options);
      throwIfAborted(options.signal);
      if (clock.leftMs === 0) throw new Error("its time was up");
      recorded = await recorder?.begin(request.stateId, request.spend, clock, options.signal);
    } catch (error) {
      return request.withheld(options.signal?.aborted ? "it was cancelled" : messageOf(error));
    }
    [request.called, this.#turn] = [this.#turn, undefined];
    const ending = await this.#pursueInTurn(request, options, clock);
    // It keeps its place for the caller's next try.
    if (foundNoRoom(ending) || reachedNobody(ending)) this.#turn ??= request.called;
    await request.settle(ending, recorded);
    return request.end(ending);
  }

  /** Runs the machine again after each turn that a refused spend waits for. */
  async #pursueInTurn(request: SpendRequest, options: CallOptions, clock: Countdown): Promise<Ending> {
    for (let last = await this.#pursue(request, options, clock); ; ) {
      const ending = await this.#unlessTurnComes(last, request, options, clock);
      if (ending) return ending;
      const next = await this.#pursue(request, options, clock);
      // If nothing has left since, the earlier refusal stands.
      last = reachedNobody(next) ? { ...next, refusal: last.refusal, retryAfterMs: last.retryAfterMs } : next;
    }
  }

  /**
   * Returns how a spend ends, or nothing once a turn has come for it. It waits for one only if it
   * was refused for want of room, nothing of it can be logged, and its timeout allows.
   */
  async #unlessTurnComes(ending: Ending, request: SpendRequest, options: CallOptions, clock: Countdown) {
    const { called, shortestLine } = request;
    const hurried = clock.leftMs < PATIENT_FROM_MS;
    const inLine = new Countdown(clock.leftMs - this.#msToSend(options));
    let from: Turn | undefined = hurried ? undefined : { gateway: this.#depot.rotation.current };
    if (called) from = inLine.leftMs > ending.retryAfterMs ? called : undefined;
    // With less, a line that slowed a little would only delay the refusal.
    else if (shortestLine && 2 * shortestLine.ms <= inLine.leftMs) from = { gateway: shortestLine.gateway };
    if (!this.#lines || !from || !foundNoRoom(ending)) return ending;

    const [{ sent }, about] = [this.#shared, { id: request.stateId, spend: request.spend }];
    let { retryAfterMs } = ending;
    sent.begin(about); // it may yet be sent
    sent.countQueued(about, 1); // so that no call waits behind it
    if (called) await pause(Math.max(retryAfterMs, LEAST_RETURN_MS), options.signal);
    request.shortestLine = undefined;
    const calledNow = await this.#lines.wait(from, inLine, options, hurried).catch((error) => {
      if (error instanceof NoTurnError) retryAfterMs = Math.max(retryAfterMs, error.expectedMs);
      return undefined;
    });
    sent.countQueued(about, -1);
    const others = sent.end(about, { refused: true }, 0);
    request.called = calledNow ?? called;
    if (calledNow) return undefined;
    return { ...ending, retryAfterMs, ...(others && { outcome: "sent before" as const, stray: true }) };
  }

  /** What a spend keeps of its timeout for after its turn. With less, a refusal could become "unknown". */
  #msToSend(options: CallOptions): number {
    const { timeoutMs, roundMs } = this.#shared.settings;
    return Math.max(Math.min((options.timeoutMs ?? timeoutMs) / 2, defaultTimeoutMs(roundMs)), 4000 + 2 * roundMs);
  }

  async #pursue(request: Request<unknown>, options: CallOptions, clock: Countdown, openOnly = false): Promise<Ending> {
    const { carriers, rotation } = this.#depot;
    const byDatagram = carriers.datagram && (this.#underWay < MAX_BY_DATAGRAM || !carriers.https || request.called);
    const ask: Ask = {
      ...request.question,
      id: request.stateId,
      carrier: byDatagram ? "datagram" : carriers.stream ? "stream" : "https",
      mayUseHttps: carriers.https !== undefined,
      timeoutMs: clock.leftMs,
      patient: options.timeoutMs === undefined && this.#shared.settings.patient,
      calledBy: request.called?.gateway,
    };
    rotation.start();
    const counts = openOnly ? 0 : 1;
    this.#underWay += counts;
    try {
      const [ending, giveUpAt] = await new Promise<[Ending, number]>(
        (done) => new Trip(this.#depot, request, ask, options.signal, openOnly, (...end) => done(end)),
      );
      clock.endsAt = Math.max(clock.endsAt, giveUpAt); // a wait for its turn may have put its timeout off
      return ending;
    } finally {
      this.#underWay -= counts;
    }
  }
}
