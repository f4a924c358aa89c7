// The outcome rules. Single calls and streams both judge every answer here.

import type { Question, Reply } from "../carriers/carrier.js";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import type { Hash } from "../verify/bytes.js";
import { cutHash } from "../verify/checkpoint.js";
import { check, StaleError } from "../verify/errors.js";
import { encodeSpend, isDead, parseSpend, type Spend, stateId, verifySpend } from "../verify/spend.js";
import type { CertifiedRound, Freshness, State } from "../verify/verifier.js";
import {
  type Acceptance,
  type Accepted,
  BadAnswerError,
  type LookupResult,
  messageOf,
  printable,
  type Refusal,
  type SpendResult,
  UnavailableError,
  type Unknown,
} from "./result.js";

/** Whether a reply's checkpoint is its evidence. */
export function restsOnRound({ proof, outcome }: Reply): boolean {
  return proof.length > 0 || outcome === pb.Outcome.EXPIRED;
}

/** A verified round, and what a gateway says is its cut. */
export interface CutRound {
  readonly round: CertifiedRound;
  readonly cut: pb.ShardCut[];
}

export interface Rules {
  readonly network: Hash;
  readonly maxAgeMs: number;
  readonly retryOverloaded: boolean;
}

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

/** One spend or lookup, across all its tries. */
export abstract class Request<T> {
  readonly stateId: Hash;
  /** The latest try's refusal, if it was refused. */
  refusal: Refusal | undefined;
  retryAfterMs = 0;
  /** Whether that refusal was a busy gateway's, which another may not give. */
  busy = false;
  /** How many busy gateways it has been sent to. */
  busyAnswers = 0;
  protected readonly rules: Rules;
  protected reason = "cancelled before it was sent";
  /** Set once a try has ended without the gateway's word that it logged nothing. */
  maybeLogged = false;
  protected wrong: BadAnswerError | undefined;

  constructor(id: Hash, rules: Rules) {
    this.stateId = id;
    this.rules = rules;
  }

  /** Returns the result, or undefined if the request should go on. It throws if the reply is false or stale. */
  judge(reply: Reply, evidence: CertifiedRound | undefined): T | undefined {
    const { outcome, failure, proof } = reply;
    this.busy = false;
    if (proof.length > 0 || (outcome !== pb.Outcome.REFUSED && outcome !== pb.Outcome.UNKNOWN)) {
      return this.conclude(reply, evidence);
    }
    this.refusal = outcome === pb.Outcome.REFUSED ? refusalOf(failure) : undefined;
    this.reason = printable(failure?.message ?? "");
    this.retryAfterMs = failure?.retryAfterMs ?? 0;
    this.maybeLogged ||= !this.refusal;
    this.busy = this.refusal === "overloaded" && failure?.gatewayBusy === true;
    return undefined;
  }

  /** Whether a gateway has said that it is stored. */
  get accepted(): boolean {
    return false;
  }

  /** Whether the latest try's failure is one that another try may get past. */
  worthRetrying(): boolean {
    const busy = this.refusal === "overloaded" || this.refusal === "rate limited";
    return !this.refusal || this.refusal === "no quorum" || (busy && this.rules.retryOverloaded);
  }

  /** Notes a try that was sent, and got no usable answer. */
  lost(error: unknown): void {
    this.maybeLogged = true;
    this.refusal = undefined;
    this.busy = false;
    this.reason = messageOf(error);
    this.retryAfterMs = 0;
    if (error instanceof BadAnswerError) this.wrong = error;
  }

  /** Notes a try that never left. An earlier refusal still stands. */
  unsent(error: unknown): void {
    if (!this.refusal) this.reason = `no gateway can be reached: ${messageOf(error)}`;
  }

  /** Returns the result if the round bears out that the request missed its deadline, and throws otherwise. */
  abstract expiredIn(newest: CutRound): T;

  abstract get question(): Question;

  /** Returns or throws what stands if no further try is made. */
  abstract standing(): T;

  protected abstract conclude(reply: Reply, evidence: CertifiedRound | undefined): T | undefined;

  protected prove(reply: Reply, evidence: CertifiedRound | undefined, freshness: Freshness): State {
    check(evidence && reply.proof.length > 0, "the outcome comes without its proof or its checkpoint");
    // A copy, so that a result does not keep a whole stream message alive.
    return evidence.state(this.stateId, reply.proof.slice(), freshness);
  }
}

export class LookupRequest extends Request<LookupResult> {
  readonly minRound: number;

  constructor(id: Hash, minRound: number, rules: Rules) {
    super(id, rules);
    this.minRound = minRound;
  }

  get question(): Question {
    return { stateId: this.stateId, minRound: BigInt(this.minRound) };
  }

  protected conclude(reply: Reply, evidence: CertifiedRound | undefined): LookupResult {
    const state = this.prove(reply, evidence, { minRound: this.minRound, maxAgeMs: this.rules.maxAgeMs });
    return { ...state, pending: state.outcome === "unspent" && reply.pending === true };
  }

  expiredIn(): never {
    throw new TypeError("a lookup does not expire");
  }

  standing(): never {
    throw this.wrong ?? new UnavailableError(`no proof for state ${this.stateId}: ${this.reason}`, this.refusal);
  }
}

export class SpendRequest extends Request<SpendResult | Accepted> {
  readonly spend: Spend;
  /** Whether acceptance ends the request. */
  readonly untilAccepted: boolean;
  readonly #onAccepted: ((accepted: Accepted) => void) | undefined;
  /** No earlier round can show that the spend expired. */
  readonly #minRound: number;
  readonly #beganMs = Date.now();
  #acceptance: Acceptance | undefined;

  constructor(
    spend: Spend,
    minRound: number,
    rules: Rules,
    untilAccepted: boolean,
    onAccepted?: (accepted: Accepted) => void,
  ) {
    super(stateId(spend.owner, spend.source), rules);
    this.spend = parseSpend(encodeSpend(spend)); // checked, lower case, and beyond the caller's reach
    this.#minRound = minRound;
    this.untilAccepted = untilAccepted;
    this.#onAccepted = onAccepted;
  }

  get question(): Question {
    return { spend: this.spend, untilAccepted: this.untilAccepted };
  }

  override judge(reply: Reply, evidence: CertifiedRound | undefined): SpendResult | Accepted | undefined {
    if (reply.acceptance?.deadline && !this.#acceptance) {
      const { shard, term, index, deadline } = reply.acceptance;
      this.#acceptance = { shard, term, index, deadline: Number(deadline) };
      this.maybeLogged = true;
      // Outside this call, so that the callback's own error is not taken for the gateway's.
      const accepted = this.#accepted();
      if (reply.outcome === pb.Outcome.ACCEPTED) queueMicrotask(() => this.#onAccepted?.(accepted));
    }
    const refusal = reply.outcome === pb.Outcome.REFUSED && refusalOf(reply.failure);
    // These two tell a wallet to give the spend up, while the gateway could still have it certified.
    const disproved =
      (refusal === "invalid" && verifySpend(this.rules.network, this.spend)) ||
      (refusal === "too late" && this.spend.lastRound === undefined);
    check(!disproved, `the spend is refused as ${refusal}, which it is not`);
    const result = super.judge(reply, evidence);
    if (this.refusal === "invalid") this.maybeLogged = false; // no shard logs a forged spend
    return result;
  }

  /** The deadline that it was promised, or 0. */
  get deadline(): number {
    return this.#acceptance?.deadline ?? 0;
  }

  override get accepted(): boolean {
    return this.#acceptance !== undefined;
  }

  override worthRetrying(): boolean {
    return this.maybeLogged || super.worthRetrying();
  }

  standing(): SpendResult {
    const { refusal, reason, retryAfterMs } = this;
    if (refusal && !this.maybeLogged) return { ...this.#about(), outcome: "refused", refusal, reason, retryAfterMs };
    if (this.wrong) throw this.wrong;
    const why = refusal ? `an earlier try may have got through, and the last was refused: ${reason}` : reason;
    return { ...this.#about(), outcome: "unknown", reason: why, retryAfterMs };
  }

  protected conclude(reply: Reply, evidence: CertifiedRound | undefined): SpendResult | Accepted | undefined {
    if (reply.proof.length === 0 && reply.outcome === pb.Outcome.ACCEPTED) {
      const accepted = this.#accepted();
      this.refusal = undefined;
      this.reason = "accepted, and not yet certified";
      return this.untilAccepted ? accepted : undefined;
    }
    if (reply.proof.length === 0 && reply.outcome === pb.Outcome.EXPIRED) {
      check(evidence, "an expiry comes without its checkpoint");
      return this.expiredIn({ round: evidence, cut: reply.failure?.cut ?? [] });
    }
    // The spend may have been accepted twice, by way of two gateways. An expiry is as of the later deadline.
    const minRound = Math.max(this.#minRound, this.#acceptance?.deadline ?? 0, Number(reply.acceptance?.deadline ?? 0));
    const state = this.prove(reply, evidence, { minRound, maxAgeMs: this.rules.maxAgeMs });
    if (state.outcome === "spent") {
      return { ...state, ...this.#about(), outcome: state.payload === this.spend.payload ? "certified" : "conflict" };
    }
    check(reply.outcome === pb.Outcome.EXPIRED, "the outcome comes with a proof that the state is unspent");
    const dead = isDead(this.spend, state);
    // The spend may have been sent before, and certified just after that round.
    if (state.asOf.header.time < this.#beganMs && !dead)
      return this.#unproven("its proof is dated before this request");
    return { ...state, ...this.#about(), outcome: "expired", proven: true, dead };
  }

  /** Never "expired": the cut is certified, but the spend's place in the log is only the gateway's word. */
  expiredIn({ round: evidence, cut }: CutRound): Unknown {
    const at = this.#acceptance;
    check(at, "an expiry comes without its deadline");
    check(cut.length <= 256 && cutHash(cut) === evidence.header.cut, "an expiry comes with another round's cut");
    evidence.requireFresh({ minRound: Math.max(at.deadline, this.#minRound), maxAgeMs: this.rules.maxAgeMs });
    const subtree = Number.parseInt(this.stateId.slice(0, 2), 16);
    const owner = cut.find((c) => c.first <= subtree && subtree <= c.last);
    if (owner?.shard !== at.shard || owner.index >= at.index) {
      // Not a lie: this gateway may know only of another acceptance, or the state may have moved to another shard.
      throw new StaleError(`round ${evidence.header.round} does not show that the spend expired`);
    }
    return this.#unproven("its shard is down");
  }

  #unproven(why: string): Unknown {
    this.maybeLogged = true;
    const reason = `by the gateway's word it missed its deadline, which cannot be proved as ${why}; send it again`;
    return { ...this.#about(), outcome: "unknown", unproven: true, reason, retryAfterMs: 0 };
  }

  #accepted(): Accepted {
    check(this.#acceptance, "an acceptance comes without its deadline");
    return { ...this.#about(), outcome: "accepted", acceptance: this.#acceptance };
  }

  #about() {
    return { stateId: this.stateId, spend: this.spend, acceptance: this.#acceptance };
  }
}
