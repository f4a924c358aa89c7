import { call } from "../carriers/call.js";
import { NeverSentError, type Progress, type Reply, refused } from "../carriers/carrier.js";
import type { Gateway } from "../carriers/gateway.js";
import { Allowance, LATE_BY_MS, MAX_BUSY_ANSWERS } from "../carriers/steering.js";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import { MAX_RETRY_MS, MIN_RETRY_MS, pause, within } from "../time.js";
import { type Hash, parseHash } from "../verify/bytes.js";
import type { Spend } from "../verify/spend.js";
import type { Freshness } from "../verify/verifier.js";
import { Expiries } from "./expiry.js";
import { LookupRequest, type Request, type Rules, restsOnRound, SpendRequest } from "./request.js";
import type { Accepted, LookupResult, SpendResult, Unknown } from "./result.js";
import type { Rotation } from "./rotation.js";
import type { SentSpends } from "./sent.js";
import type { Trust } from "./trust.js";

export interface CallOptions {
  /** Stops trying. A spend then reports the outcome that stands, and a read throws the signal's reason. */
  readonly signal?: AbortSignal;
  /** Replaces the client's timeoutMs. */
  readonly timeoutMs?: number;
}

export type LookupOptions = CallOptions & Freshness;

export interface Settings extends Rules {
  readonly timeoutMs: number;
  readonly roundMs: number;
  /** How long a read waits for one gateway before it tries the next. */
  readonly patienceMs: number;
}

/** Makes one try and returns its last reply. */
export type Carrier = (
  gateway: Gateway,
  request: Request<unknown>,
  signal: AbortSignal,
  progress: Progress,
) => Promise<Reply>;

export const singleCalls: Carrier = (gateway, request, signal, progress) =>
  gateway.pulse.watch(progress.silent, () => call(gateway, request.question, signal));

type OnAnswer<T> = (from: Gateway, result: T) => void;

/** Takes spends and lookups from one gateway to the next until they have an outcome. */
export class Courier {
  readonly #settings: Settings;
  readonly #trust: Trust;
  readonly #rotation: Rotation;
  readonly #carrier: Carrier;
  readonly #expiries: Expiries;
  readonly #allowance = new Allowance();
  readonly #sent: SentSpends;

  constructor(settings: Settings, trust: Trust, sent: SentSpends, rotation: Rotation, carrier: Carrier) {
    this.#sent = sent;
    this.#settings = settings;
    this.#trust = trust;
    this.#rotation = rotation;
    this.#carrier = carrier;
    this.#expiries = new Expiries(trust);
  }

  async spend(spend: Spend, options: CallOptions, onAccepted?: (accepted: Accepted) => void): Promise<SpendResult> {
    return (await this.#pursueSpend(spend, options, false, onAccepted)) as SpendResult; // acceptance does not end it
  }

  async submit(spend: Spend, options: CallOptions): Promise<SpendResult | Accepted> {
    return this.#pursueSpend(spend, options, true);
  }

  async lookup(stateId: Hash, options: LookupOptions): Promise<LookupResult> {
    const minRound = Math.max(checkRound(options.minRound ?? 0), this.#trust.newest);
    const rules = { ...this.#settings, maxAgeMs: options.maxAgeMs ?? this.#settings.maxAgeMs };
    const request = new LookupRequest(parseHash(stateId, "the state ID"), minRound, rules);
    const result = await this.#pursue(request, options).catch((error) => {
      options.signal?.throwIfAborted();
      throw error;
    });
    if (result.outcome === "spent") this.#sent.noteSpent(request.stateId, result.payload);
    return result;
  }

  #pursueSpend(spend: Spend, options: CallOptions, untilAccepted: boolean, onAccepted?: (accepted: Accepted) => void) {
    const minRound = Math.max(this.#trust.newest, this.#sent.deadlineOf(spend));
    const request = new SpendRequest(spend, minRound, this.#settings, untilAccepted, onAccepted);
    return this.#sent.track(request, () => this.#pursue(request, options));
  }

  /** Tries one gateway after another, and waits after a refusal and each time that all have had a turn. */
  async #pursue<T>(request: Request<T>, options: CallOptions): Promise<T> {
    const { signal, timeoutMs = this.#settings.timeoutMs } = options;
    const giveUp = performance.now() + timeoutMs;
    const left = () => giveUp - performance.now();
    // Only the gateway that took a spend knows its deadline, so it gets time to report an expiry.
    const patience = this.#settings.patienceMs + (request instanceof SpendRequest ? 7 * this.#settings.roundMs : 0);
    let gateway = this.#rotation.start();
    for (let tries = 1; !signal?.aborted; tries++) {
      let result = await within(Math.min(patience, left()), signal, (s) => this.#hedgedTry(request, gateway, s));
      result ??= await within(left(), signal, (s) => this.#expiries.find(request, gateway, s));
      if (result) {
        this.#allowance.earn();
        // If this gateway lied, the next can show it.
        if ((result as Partial<Unknown>).unproven) this.#rotation.after(gateway);
        return result;
      }
      const untried = tries % this.#rotation.gateways.length !== 0 && left() > 0;
      const divert = untried && request.busy && request.busyAnswers < MAX_BUSY_ANSWERS;
      if (signal?.aborted || !(divert || request.worthRetrying())) break;
      gateway = this.#rotation.after(gateway);
      if (divert || (untried && !request.refusal)) continue;
      const wait = Math.min(Math.max(request.retryAfterMs, MIN_RETRY_MS), MAX_RETRY_MS) * (1 + Math.random() / 4);
      // A try that the timeout cut off would turn a refusal into "unknown".
      if (!(wait + Math.min(1000, timeoutMs / 8) < left())) break;
      await pause(wait, signal);
    }
    return request.standing();
  }

  /**
   * Makes one try. If its gateway falls silent meanwhile, or its answer is overdue and the allowance has room, others
   * are tried beside it. A result from either side ends both, but a refusal speaks only for its own try, and so waits
   * for the other.
   */
  #hedgedTry<T>(request: Request<T>, gateway: Gateway, signal: AbortSignal): Promise<T | undefined> {
    return new Promise((resolve) => {
      let second: Promise<T | undefined> | undefined;
      const hedge = (onAnswer: OnAnswer<T>) => {
        second ??= this.#tryOthers(request, gateway, signal, onAnswer);
        void second.then((result) => result && resolve(result));
      };
      const onOverdue = () => {
        if (second || !this.#allowance.take()) return;
        const began = performance.now();
        hedge((other, result) => {
          if ((result as Partial<{ pending: boolean }>).pending) return; // the first may be waiting for its proof
          // Unless the other is prompt, the shard or the committee may be what is slow. It may have had to connect.
          if (performance.now() - began >= LATE_BY_MS + 3 * other.pulse.distanceMs) return;
          this.#allowance.payBack();
          this.#rotation.move(gateway, other);
        });
      };
      const roundMs =
        request instanceof SpendRequest || this.#sent.isUnsettled(request.stateId) ? this.#settings.roundMs : 0;
      const overdue = setTimeout(onOverdue, roundMs + LATE_BY_MS + gateway.pulse.distanceMs);
      const onSilence = () => hedge((other) => this.#rotation.move(gateway, other));
      void this.#try(request, gateway, signal, onSilence).then((result) => {
        clearTimeout(overdue);
        resolve(result ?? second);
      });
    });
  }

  /** Goes on from the gateway after the first until one answers or refuses for good, or each has been tried. */
  async #tryOthers<T>(request: Request<T>, first: Gateway, signal: AbortSignal, onAnswer: OnAnswer<T>) {
    for (const gateway of this.#rotation.others(first)) {
      const result = await this.#try(request, gateway, signal, () => {});
      if (result) onAnswer(gateway, result);
      if (result || signal.aborted || !request.worthRetrying()) return result;
    }
    return undefined;
  }

  async #try<T>(request: Request<T>, gateway: Gateway, signal: AbortSignal, silent: () => void) {
    const heldBack = gateway.throttle.draw();
    if (heldBack && !request.accepted && !this.#sent.isUnsettled(request.stateId))
      return request.judge(heldBack, undefined);
    try {
      const interim = (reply: Reply) => void request.judge(reply, undefined);
      const reply = await this.#carrier(gateway, request, signal, { interim, silent });
      if (reply.failure?.gatewayBusy) {
        request.busyAnswers++;
        gateway.throttle.noteBusy(refused({ ...reply.failure, refusal: pb.Refusal.OVERLOADED }));
      }
      const { checkpoint } = reply;
      const evidence = checkpoint.length ? await this.#trust.round(gateway, checkpoint, signal) : undefined;
      // Not a lie: an honest answer may be on its way when the committee changes.
      if (evidence && restsOnRound(reply)) this.#trust.verifier.requireCurrent(evidence);
      return request.judge(reply, evidence);
    } catch (error) {
      if (error instanceof NeverSentError) request.unsent(error);
      else request.lost(this.#trust.blame(gateway, error));
      return undefined;
    }
  }
}

export function checkRound(round: number): number {
  if (!Number.isSafeInteger(round) || round < 0) throw new RangeError(`a round is a whole number, not ${round}`);
  return round;
}
