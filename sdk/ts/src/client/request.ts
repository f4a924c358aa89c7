// What an answer proves. Every carrier's answers are judged here, and the state machine hears only the verdict.

import type { Question, Reply } from "../carriers/carrier.js";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import type { Answered, Ending, Refusal, Verdict } from "../machine/events.js";
import type { Hash } from "../verify/bytes.js";
import { check } from "../verify/errors.js";
import { ANY_AGE, type CertifiedRound, type State } from "../verify/verifier.js";
import type { Evidence } from "./currency.js";
import { type Acceptance, BadAnswerError, ForkError, messageOf, printable } from "./result.js";
import type { Turn } from "./turns.js";

/** Whether a reply's checkpoint is its evidence. */
export function restsOnRound({ proof, outcome }: Reply): boolean {
  return proof.length > 0 || outcome === pb.Outcome.EXPIRED;
}

/** A verified round, and what a gateway says is its cut. */
export interface CutRound {
  readonly round: CertifiedRound;
  readonly cut: pb.ShardCut[];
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

/** One spend or lookup, and what its answers have shown. */
export abstract class Request<T> {
  readonly stateId: Hash;
  /** What a try that is opened now will send. */
  abstract readonly question: Question;
  /** The newest round that the client had verified when the request began. No earlier one can show the state unspent. */
  floor = 0;
  /** Whether each try has been one send. If not, a copy that drew no answer may still be on its way. */
  sentOnce = true;
  /** Set once a gateway has called it in. */
  called: Turn | undefined;
  /** The least wait for a turn that a busy gateway has named. */
  shortestLine: { readonly gateway: number; readonly ms: number } | undefined;
  /** From the answer that settles the request. */
  protected result: T | undefined;
  protected acceptance: Acceptance | undefined;
  protected wrong: BadAnswerError | ForkError | undefined;
  /** Why the latest try came to nothing, and what a gateway said with each refusal. */
  protected failure = "no answer came before the timeout or the cancellation";
  readonly #refusals = new Map<Refusal, string>();

  constructor(id: Hash) {
    this.stateId = id;
  }

  /** The deadline that it was promised, or 0. */
  get deadline(): number {
    return this.acceptance?.deadline ?? 0;
  }

  /** It throws if the reply is false or stale. */
  judge(reply: Reply, evidence: Evidence | undefined, httpsRoom: boolean): Verdict {
    const { outcome, failure, proof } = reply;
    if (proof.length > 0 || (outcome !== pb.Outcome.REFUSED && outcome !== pb.Outcome.UNKNOWN)) {
      return this.conclude(reply, evidence);
    }
    const [reason, retryAfterMs] = [printable(failure?.message ?? ""), failure?.retryAfterMs ?? 0];
    if (outcome === pb.Outcome.UNKNOWN) {
      this.failure = reason;
      if (this.deadline > 0 && evidence && evidence.round.header.round >= this.deadline) return { kind: "overdue" };
      return { kind: "inconclusive", retryAfterMs };
    }
    const refusal = refusalOf(failure);
    this.#refusals.set(refusal, reason);
    const busy = refusal === "overloaded" && failure?.gatewayBusy === true;
    return { kind: "refused", refusal, retryAfterMs, busy, notLogged: failure?.notLogged === true, httpsRoom };
  }

  noteLine(gateway: number, ms: number | undefined): void {
    if (ms && ms < (this.shortestLine?.ms ?? Infinity)) this.shortestLine = { gateway, ms };
  }

  /** Notes a try that got no usable answer. */
  fail(error: unknown, unsent: boolean): void {
    this.failure = `${unsent ? "no gateway can be reached: " : ""}${messageOf(error)}`;
    if (error instanceof ForkError || (error instanceof BadAnswerError && !(this.wrong instanceof ForkError))) {
      this.wrong = error;
    }
  }

  /** Notes the deadline that an earlier request was promised. No round before it can show an expiry. */
  promised(_deadline: number): void {}

  /** Notes an acceptance, which is `interim` if it comes before the final answer. */
  accept(_acceptance: pb.Acceptance | undefined, _interim: boolean): void {}

  /** Sets the result if the round bears out that the request missed its deadline, and throws otherwise. */
  abstract expiredIn(newest: CutRound): Answered;

  /** Returns or throws what the caller is told. */
  abstract end(ending: Ending): T;

  protected abstract conclude(reply: Reply, evidence: Evidence | undefined): Verdict;

  /** The machine also refuses in the name of a gateway that has lately been busy, or has limited the rate. */
  protected reasonFor({ refusal }: Ending): string {
    if (!refusal) return this.failure;
    const unsent =
      refusal === "rate limited"
        ? "it was still waiting for its turn under the token's rate limit"
        : "the gateway is overloaded; try again shortly";
    return this.#refusals.get(refusal) ?? unsent;
  }

  /** What the reply's proof says of its round. For "unspent", the caller goes on to check that the round is recent. */
  protected prove(reply: Reply, evidence: Evidence | undefined): [State, Evidence] {
    check(evidence && reply.proof.length > 0, "the outcome comes without its proof or its checkpoint");
    // A copy, so that a result does not keep a whole stream message alive.
    return [evidence.round.state(this.stateId, reply.proof.slice(), ANY_AGE), evidence];
  }
}
