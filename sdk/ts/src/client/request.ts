// What an answer proves. Every carrier's answers are judged here, and the state machine hears only the verdict.

import type { Question, Reply } from "../carriers/carrier.js";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import type { Answered, Ending, Refusal, Verdict } from "../machine/events.js";
import type { Hash } from "../verify/bytes.js";
import { cutHash } from "../verify/checkpoint.js";
import { check, StaleError } from "../verify/errors.js";
import { encodeSpend, isDead, parseSpend, type Spend, stateId, verifySpend } from "../verify/spend.js";
import type { CertifiedRound, Freshness, State } from "../verify/verifier.js";
import type { Settings } from "./options.js";
import {
  type Acceptance,
  type Accepted,
  BadAnswerError,
  type LookupResult,
  messageOf,
  printable,
  type SpendResult,
  UnavailableError,
} from "./result.js";

/** This is short, since anyone else who holds a spend can have it logged as soon as the shard takes spends. */
const NOT_LOGGED_FOR_MS = 1000;

/** Whether a reply's checkpoint is its evidence. */
export function restsOnRound({ proof, outcome }: Reply): boolean {
  return proof.length > 0 || outcome === pb.Outcome.EXPIRED;
}

/** A verified round, and what a gateway says is its cut. */
export interface CutRound {
  readonly round: CertifiedRound;
  readonly cut: pb.ShardCut[];
}

type Rules = Pick<Settings, "network" | "roundMs" | "maxAgeMs" | "newSpends">;

/** A deadline is ten rounds after the leader's newest, and four of those may have closed before the spend came. */
const MIN_ROUNDS_TO_DEADLINE = 6;
/** How far ahead of the true time a round can be dated. */
const MAX_DATED_AHEAD_MS = 5000;

const REFUSALS: Readonly<Record<number, Refusal>> = {
  [pb.Refusal.INVALID]: "invalid",
  [pb.Refusal.OVERLOADED]: "overloaded",
  [pb.Refusal.FULL]: "full",
  [pb.Refusal.NO_QUORUM]: "no quorum",
  [pb.Refusal.UNAUTHORIZED]: "unauthorized",
  [pb.Refusal.RATE_LIMITED]: "rate limited",
  [pb.Refusal.TOO_LATE]: "too late",
};

export function refusalOf(failure: Pick<pb.Failure, "refusal"> | undefined): Refusal {
  return REFUSALS[failure?.refusal ?? 0] ?? "other";
}

/** One spend or lookup, and what its answers have shown. */
export abstract class Request<T> {
  readonly stateId: Hash;
  abstract readonly question: Question;
  /** No earlier round can show that the state is unspent. */
  minRound: number;
  protected readonly rules: Rules;
  /** From the answer that settles the request. */
  protected result: T | undefined;
  protected acceptance: Acceptance | undefined;
  protected wrong: BadAnswerError | undefined;
  /** Why the latest try came to nothing, and what a gateway said with each refusal. */
  protected failure = "no answer came before the timeout or the cancellation";
  readonly #refusals = new Map<Refusal, string>();

  constructor(id: Hash, minRound: number, rules: Rules) {
    this.stateId = id;
    this.minRound = minRound;
    this.rules = rules;
  }

  /** The deadline that it was promised, or 0. */
  get deadline(): number {
    return this.acceptance?.deadline ?? 0;
  }

  /** It throws if the reply is false or stale. */
  judge(reply: Reply, evidence: CertifiedRound | undefined, httpsRoom: boolean): Verdict {
    const { outcome, failure, proof } = reply;
    if (proof.length > 0 || (outcome !== pb.Outcome.REFUSED && outcome !== pb.Outcome.UNKNOWN)) {
      return this.conclude(reply, evidence);
    }
    const [reason, retryAfterMs] = [printable(failure?.message ?? ""), failure?.retryAfterMs ?? 0];
    if (outcome === pb.Outcome.UNKNOWN) {
      this.failure = reason;
      if (this.deadline > 0 && evidence && evidence.header.round >= this.deadline) return { kind: "overdue" };
      return { kind: "inconclusive", retryAfterMs };
    }
    const refusal = refusalOf(failure);
    this.#refusals.set(refusal, reason);
    const busy = refusal === "overloaded" && failure?.gatewayBusy === true;
    return { kind: "refused", refusal, retryAfterMs, busy, notLogged: failure?.notLogged === true, httpsRoom };
  }

  /** Notes a try that got no usable answer. */
  fail(error: unknown, unsent: boolean): void {
    this.failure = `${unsent ? "no gateway can be reached: " : ""}${messageOf(error)}`;
    if (error instanceof BadAnswerError) this.wrong = error;
  }

  /** Notes an acceptance, which is `interim` if it comes before the final answer. */
  accept(_acceptance: pb.Acceptance | undefined, _interim: boolean): void {}

  /** Sets the result if the round bears out that the request missed its deadline, and throws otherwise. */
  abstract expiredIn(newest: CutRound): Answered;

  /** Returns or throws what the caller is told. */
  abstract end(ending: Ending): T;

  protected abstract conclude(reply: Reply, evidence: CertifiedRound | undefined): Verdict;

  /** The machine also refuses in the name of a gateway that has lately been busy. */
  protected reasonFor({ refusal }: Ending): string {
    return refusal ? (this.#refusals.get(refusal) ?? "the gateway is overloaded; try again shortly") : this.failure;
  }

  protected prove(reply: Reply, evidence: CertifiedRound | undefined, freshness: Freshness): State {
    check(evidence && reply.proof.length > 0, "the outcome comes without its proof or its checkpoint");
    // A copy, so that a result does not keep a whole stream message alive.
    return evidence.state(this.stateId, reply.proof.slice(), freshness);
  }
}

export class LookupRequest extends Request<LookupResult> {
  readonly question: Question = { stateId: this.stateId, minRound: BigInt(this.minRound) };

  protected conclude(reply: Reply, evidence: CertifiedRound | undefined): Answered {
    const state = this.prove(reply, evidence, { minRound: this.minRound, maxAgeMs: this.rules.maxAgeMs });
    const pending = state.outcome === "unspent" && reply.pending === true;
    this.result = { ...state, pending };
    if (state.outcome === "spent") return { kind: "answered", finding: "bound", payload: state.payload };
    return { kind: "answered", finding: pending ? "pending" : "absent" };
  }

  expiredIn(): never {
    throw new TypeError("a lookup does not expire");
  }

  end(ending: Ending): LookupResult {
    if (ending.outcome === "answer" && this.result) return this.result;
    const message = `no proof for state ${this.stateId}: ${this.reasonFor(ending)}`;
    throw this.wrong ?? new UnavailableError(message, ending.refusal);
  }
}

export class SpendRequest extends Request<SpendResult | Accepted> {
  readonly spend: Spend;
  readonly question: { spend: Spend; untilAccepted: boolean };
  readonly #onAccepted: ((accepted: Accepted) => void) | undefined;
  readonly #beganMs = Date.now();
  readonly #beganAt = performance.now();
  /** It is known that no other client has had the spend logged. */
  #onlyOwn = this.rules.newSpends;
  /** How long the shard's word for that holds, if the latest refusal had it. */
  #notLoggedUntil = 0;

  constructor(
    spend: Spend,
    minRound: number,
    rules: Rules,
    untilAccepted: boolean,
    onAccepted?: (accepted: Accepted) => void,
  ) {
    super(stateId(spend.owner, spend.source), minRound, rules);
    this.spend = parseSpend(encodeSpend(spend)); // checked, lower case, and beyond the caller's reach
    this.question = { spend: this.spend, untilAccepted };
    this.#onAccepted = onAccepted;
  }

  override accept(acceptance: pb.Acceptance | undefined, interim: boolean): void {
    if (!acceptance?.deadline || this.acceptance) return;
    const { shard, term, index, deadline } = acceptance;
    this.acceptance = { shard, term, index, deadline: Number(deadline) };
    this.failure = "accepted, and not yet certified";
    // Outside this call, so that the callback's own error is not taken for the gateway's.
    if (interim) queueMicrotask(() => this.#onAccepted?.(this.#accepted()));
  }

  override judge(reply: Reply, evidence: CertifiedRound | undefined, httpsRoom: boolean): Verdict {
    this.accept(reply.acceptance, reply.outcome === pb.Outcome.ACCEPTED);
    const refusal = reply.outcome === pb.Outcome.REFUSED && refusalOf(reply.failure);
    // These two tell a wallet to give the spend up, while the gateway could still have it certified.
    const disproved =
      (refusal === "invalid" && verifySpend(this.rules.network, this.spend)) ||
      (refusal === "too late" && this.spend.lastRound === undefined);
    check(!disproved, `the spend is refused as ${refusal}, which it is not`);
    if (refusal) {
      this.#onlyOwn ||= refusal === "invalid";
      this.#notLoggedUntil = reply.failure?.notLogged ? performance.now() + NOT_LOGGED_FOR_MS : 0;
    }
    return super.judge(reply, evidence, httpsRoom);
  }

  end(ending: Ending): SpendResult | Accepted {
    const { outcome, refusal, retryAfterMs } = ending;
    if (outcome === "answer" && this.result) return this.result;
    if (outcome === "accepted") return this.#accepted();
    const setback = { ...this.#about(), reason: this.reasonFor(ending), retryAfterMs };
    if (outcome === "refused" && refusal) {
      if (this.#onlyOwn || performance.now() < this.#notLoggedUntil) return { ...setback, outcome, refusal };
      const reason = `${setback.reason} (this request logged nothing, but an earlier one for the same spend may have)`;
      return { ...setback, outcome: "unknown", reason, refusal };
    }
    if (outcome === "unknown" && this.wrong) throw this.wrong;
    if (!refusal) return { ...setback, outcome: "unknown" };
    const earlier =
      outcome === "sent before"
        ? "request may have got through, and this one"
        : "try may have got through, and the last";
    const reason = `an earlier ${earlier} was refused: ${setback.reason}`;
    return { ...setback, outcome: "unknown", reason, refusal };
  }

  protected conclude(reply: Reply, evidence: CertifiedRound | undefined): Verdict {
    if (reply.proof.length === 0 && reply.outcome === pb.Outcome.ACCEPTED) {
      check(this.acceptance, "an acceptance comes without its deadline");
      return this.question.untilAccepted ? { kind: "notice", expectMs: 0 } : { kind: "inconclusive", retryAfterMs: 0 };
    }
    if (reply.proof.length === 0 && reply.outcome === pb.Outcome.EXPIRED) {
      check(evidence, "an expiry comes without its checkpoint");
      return this.expiredIn({ round: evidence, cut: reply.failure?.cut ?? [] });
    }
    // The spend may have been accepted twice, by way of two gateways. An expiry is as of the later deadline.
    const minRound = Math.max(this.minRound, this.deadline, Number(reply.acceptance?.deadline ?? 0));
    const state = this.prove(reply, evidence, { minRound, maxAgeMs: this.rules.maxAgeMs });
    if (state.outcome === "spent") {
      const outcome = state.payload === this.spend.payload ? "certified" : "conflict";
      this.result = { ...state, ...this.#about(), outcome };
      return { kind: "answered", finding: "bound", payload: state.payload };
    }
    check(reply.outcome === pb.Outcome.EXPIRED, "the outcome comes with a proof that the state is unspent");
    const dead = isDead(this.spend, state);
    const doubt = !dead && this.#doubtExpiry(state.asOf);
    if (doubt) return this.#unproven(doubt);
    this.result = { ...state, ...this.#about(), outcome: "expired", proven: true, dead };
    return { kind: "answered", finding: "absent" };
  }

  /**
   * Why a round in which the state is unspent cannot be the spend's deadline or later. The deadline is the gateway's
   * word, and the next round may have the spend.
   */
  #doubtExpiry({ header }: CertifiedRound): string | undefined {
    // All are counted from the start, so that setting the clock meanwhile changes nothing.
    const datedMs = header.time - this.#beganMs;
    if (datedMs < 0) return "its proof is dated before this request";
    if (datedMs < MIN_ROUNDS_TO_DEADLINE * this.rules.roundMs) {
      // An earlier request's deadline may be this near. But to a slow clock, so is a round from before the spend was certified.
      return "its proof is dated before any deadline that this request could have been given";
    }
    if (datedMs > performance.now() - this.#beganAt + MAX_DATED_AHEAD_MS) return "this device's clock is behind";
    return undefined;
  }

  /** Never "expired": the cut is certified, but the spend's place in the log is only the gateway's word. */
  expiredIn({ round: evidence, cut }: CutRound): Answered {
    const at = this.acceptance;
    check(at, "an expiry comes without its deadline");
    check(cut.length <= 256 && cutHash(cut) === evidence.header.cut, "an expiry comes with another round's cut");
    evidence.requireFresh({ minRound: Math.max(at.deadline, this.minRound), maxAgeMs: this.rules.maxAgeMs });
    const subtree = Number.parseInt(this.stateId.slice(0, 2), 16);
    const owner = cut.find((c) => c.first <= subtree && subtree <= c.last);
    if (owner?.shard !== at.shard || owner.index >= at.index) {
      // Not a lie: this gateway may know only of another acceptance, or the state may have moved to another shard.
      throw new StaleError(`round ${evidence.header.round} does not show that the spend expired`);
    }
    return this.#unproven("its shard is down");
  }

  #unproven(why: string): Answered {
    const reason = `by the gateway's word it missed its deadline, which cannot be proved as ${why}; send it again`;
    this.result = { ...this.#about(), outcome: "unknown", unproven: true, reason, retryAfterMs: 0 };
    return { kind: "answered", finding: "unproven" };
  }

  #accepted(): Accepted {
    check(this.acceptance, "an acceptance comes without its deadline");
    return { ...this.#about(), outcome: "accepted", acceptance: this.acceptance };
  }

  #about() {
    return { stateId: this.stateId, spend: this.spend, acceptance: this.acceptance };
  }
}
