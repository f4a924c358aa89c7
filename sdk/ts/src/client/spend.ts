import type { Question, Reply } from "../carriers/carrier.js";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import type { Answered, Ending, Verdict } from "../machine/events.js";
import { cutHash } from "../verify/checkpoint.js";
import { check, StaleError } from "../verify/errors.js";
import { encodeSpend, isDead, parseSpend, type Spend, stateId, verifySpend } from "../verify/spend.js";
import { Currency, type Evidence } from "./currency.js";
import type { Nonces } from "./nonce.js";
import type { Settings } from "./options.js";
import type { OtherSends, Recorded } from "./record.js";
import { type CutRound, Request, refusalOf } from "./request.js";
import { type Accepted, ForkError, type SpendResult } from "./result.js";

/** This is short, since anyone else who holds a spend can have it logged as soon as the shard takes spends. */
const NOT_LOGGED_FOR_MS = 1000;
/** A deadline is ten rounds after the leader's newest, and four of those may have closed before the spend came. */
const MIN_ROUNDS_TO_DEADLINE = 6;

/**
 * A shard logs a spend only if its last round is this far away. Until a leader has applied a spend's deadline, a late
 * try only joins its entry. So a last round that is nearer to that deadline bars every try of that
 * signature, unless the shard's log is lost.
 */
const DEADLINE_ROUNDS = 10;

/** Why a request does not speak for the wallet's others. */
const DOUBTS = {
  some: "the wallet's record shows another for this state",
  partial: "the wallet has no record of its sends that has seen this key's whole life",
  unsure: "nothing rules out an earlier one for the same spend",
};

export interface SpendTerms extends Pick<Settings, "network" | "roundMs" | "newSpends"> {
  readonly untilAccepted: boolean;
  readonly nonces: Nonces;
  readonly onAccepted?: (accepted: Accepted) => void;
}

export class SpendRequest extends Request<SpendResult | Accepted> {
  readonly spend: Spend;
  readonly #terms: SpendTerms;
  readonly #beganAt = performance.now();
  #promised = 0;
  /** How long the shard's word holds that it has not logged the spend, if the latest refusal had it. */
  #notLoggedUntil = 0;
  /** Set once the spend has lapsed, for the lookup that confirms that. */
  #lapsed: Currency | undefined;
  /** The same, from when that lookup is first asked. Until then, answers are to the spend's other tries. */
  #confirming: Currency | undefined;
  /** Whether the wallet has sent the state by other requests. */
  #otherSends: OtherSends = "unsure";

  constructor(spend: Spend, terms: SpendTerms) {
    super(stateId(spend.owner, spend.source));
    this.spend = parseSpend(encodeSpend(spend)); // checked, lower case, and beyond the caller's reach
    this.#terms = terms;
  }

  get question(): Question {
    this.#confirming = this.#lapsed;
    if (this.#confirming) return { stateId: this.stateId, ...this.#confirming.terms(this.floor) };
    return { spend: this.spend, untilAccepted: this.#terms.untilAccepted };
  }

  override promised(deadline: number): void {
    this.#promised = deadline;
  }

  override accept(acceptance: pb.Acceptance | undefined, interim: boolean): void {
    if (!acceptance?.deadline || this.acceptance || this.#confirming) return;
    const { shard, term, index, deadline } = acceptance;
    this.acceptance = { shard, term, index, deadline: Number(deadline) };
    this.failure = "accepted, and not yet certified";
    // Outside this call, so that the callback's own error is not taken for the gateway's.
    if (interim) queueMicrotask(() => this.#terms.onAccepted?.(this.#accepted()));
  }

  override judge(reply: Reply, evidence: Evidence | undefined, httpsRoom: boolean): Verdict {
    this.accept(reply.acceptance, reply.outcome === pb.Outcome.ACCEPTED);
    const refusal = reply.outcome === pb.Outcome.REFUSED && refusalOf(reply.failure);
    // These two tell a wallet to give the spend up, while the gateway could still have it certified.
    const disproved =
      (refusal === "invalid" && (this.#confirming || verifySpend(this.#terms.network, this.spend))) ||
      (refusal === "too late" && this.spend.lastRound === undefined);
    check(!disproved, `the request is refused as ${refusal}, which it is not`);
    if (refusal) this.#notLoggedUntil = reply.failure?.notLogged ? performance.now() + NOT_LOGGED_FOR_MS : 0;
    return super.judge(reply, evidence, httpsRoom);
  }

  /** Brings the wallet's record up to date, and reads it if a refusal or an expiry rests on that. Then call `end`. */
  async settle({ outcome, refusal, clean, stray, outlasted }: Ending, recorded: Recorded | undefined): Promise<void> {
    if (outcome === "answer" && this.result?.outcome === "expired") {
      const { dead } = this.result; // so is each of its tries, wherever that is
      return this.#settleExpiry(dead, dead ? outlasted === true : stray || !this.sentOnce, recorded);
    }
    if (outcome === "accepted" && !stray && this.sentOnce) recorded?.noteAccepted();
    // A record cannot know what another device with the key has sent. Only the shard does.
    const hasWord = this.#terms.newSpends || performance.now() < this.#notLoggedUntil;
    const copyMayRemain = !this.sentOnce && refusal !== "invalid";
    if (!clean || copyMayRemain) return;
    if (outcome !== "refused" || refusal === "invalid" || !hasWord) return recorded?.withdraw();
    this.#otherSends = await this.#look(recorded, false);
  }

  /**
   * Leaves the result "expired" only if no try that the wallet knows of can still get the state spent. A last round bars
   * only its own signature, so it excuses a record from being complete, but not from being asked.
   */
  async #settleExpiry(dead: boolean, stray: boolean, recorded: Recorded | undefined): Promise<void> {
    if (!stray) recorded?.withdrawAccepted();
    else if (dead) await recorded?.withdraw();
    const others = stray ? undefined : await this.#look(recorded, dead);
    const barred = dead || (this.spend.lastRound ?? Infinity) < this.deadline + DEADLINE_ROUNDS;
    if (others === "none" || (barred && others === "partial")) return;
    const why = others ? DOUBTS[others] : "one went unanswered, or is under way";
    const reason = dead
      ? `this signature is dead, but another may yet get the state spent, as ${why}; send that one again`
      : `it missed its deadline, but another try may yet get it logged, as ${why}; send it again`;
    this.result = {
      ...this.#about(),
      outcome: "unknown",
      unproven: true,
      ...(dead && { dead }),
      reason,
      retryAfterMs: 0,
    };
  }

  async #look(recorded: Recorded | undefined, dead: boolean): Promise<OtherSends> {
    const others = (await recorded?.withdrawAndLook(dead)) ?? "partial";
    return this.#terms.newSpends && others === "partial" ? "none" : others;
  }

  /** The result of a request that never began. An earlier one for the spend may have. */
  withheld(why: string): SpendResult {
    return { ...this.#about(), outcome: "unknown", reason: `it was not sent, as ${why}`, retryAfterMs: 0 };
  }

  end(ending: Ending): SpendResult | Accepted {
    const { outcome, refusal, retryAfterMs } = ending;
    if (outcome === "answer" && this.result) return this.result;
    if (outcome === "accepted") return this.#accepted();
    if (this.#lapsed && !(this.wrong instanceof ForkError)) {
      if (!this.#confirming) return this.#unproven("another try of it is still unanswered");
      return this.#unproven(`no certifiers confirmed it (${this.reasonFor(ending)})`);
    }
    const setback = { ...this.#about(), reason: this.reasonFor(ending), retryAfterMs };
    if (outcome === "refused") {
      if (refusal === "invalid" || this.#otherSends === "none") {
        return { ...setback, outcome, refusal: refusal ?? "unreachable" };
      }
      const reason = `${setback.reason} (this request logged nothing, but ${DOUBTS[this.#otherSends]})`;
      return { ...setback, outcome: "unknown", reason, refusal: refusal ?? "unreachable" };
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

  protected conclude(reply: Reply, checked: Evidence | undefined): Verdict {
    const withoutProof = reply.proof.length === 0 && !this.#confirming;
    if (withoutProof && reply.outcome === pb.Outcome.ACCEPTED) {
      check(this.acceptance, "an acceptance comes without its deadline");
      return this.#terms.untilAccepted ? { kind: "notice", expectMs: 0 } : { kind: "inconclusive", retryAfterMs: 0 };
    }
    if (withoutProof && reply.outcome === pb.Outcome.EXPIRED) {
      check(checked, "an expiry comes without its checkpoint");
      return this.expiredIn({ round: checked.round, cut: reply.failure?.cut ?? [] });
    }
    const [state, evidence] = this.prove(reply, checked);
    if (state.outcome === "spent") {
      const outcome = state.payload === this.spend.payload ? "certified" : "conflict";
      const revived = this.#lapsed !== undefined && this.deadline > 0 && state.round > this.deadline;
      this.result = { ...state, ...this.#about(), outcome, ...(revived && { revived }) };
      return { kind: "answered", finding: "bound", payload: state.payload };
    }
    const dead = isDead(this.spend, state);
    if (this.#confirming) {
      this.#confirming.require(evidence, reply.noncePath, this.floor);
      if (reply.pending && !dead) return this.#endUnproven("a spend of the state is still waiting");
    } else {
      // The spend may have been accepted twice, by way of two gateways. An expiry is as of the later deadline.
      state.asOf.requireRound(Math.max(this.#minRound, Number(reply.acceptance?.deadline ?? 0)));
      check(reply.outcome === pb.Outcome.EXPIRED, "the outcome comes with a proof that the state is unspent");
      if (!dead) return this.#lapse(state.asOf.header.round);
    }
    this.result = { ...state, ...this.#about(), outcome: "expired", proven: true, dead };
    return { kind: "answered", finding: "absent" };
  }

  /** The deadline is the gateway's word, and if that is false, the very next round may have the spend. */
  #lapse(minRound: number): Answered {
    if (performance.now() - this.#beganAt < MIN_ROUNDS_TO_DEADLINE * this.#terms.roundMs) {
      return this.#endUnproven("it came before any deadline that this request could have been given");
    }
    this.#lapsed = new Currency(this.#terms.nonces.next(), { minRound });
    return { kind: "answered", finding: "lapsed" };
  }

  /** Never "expired": the cut is certified, but the spend's place in the log is only the gateway's word. */
  expiredIn({ round: evidence, cut }: CutRound): Answered {
    const at = this.acceptance;
    check(at, "an expiry comes without its deadline");
    check(cut.length <= 256 && cutHash(cut) === evidence.header.cut, "an expiry comes with another round's cut");
    evidence.requireRound(this.#minRound);
    const subtree = Number.parseInt(this.stateId.slice(0, 2), 16);
    const owner = cut.find((c) => c.first <= subtree && subtree <= c.last);
    if (owner?.shard !== at.shard || owner.index >= at.index) {
      // Not a lie: this gateway may know only of another acceptance, or the state may have moved to another shard.
      throw new StaleError(`round ${evidence.header.round} does not show that the spend expired`);
    }
    return this.#endUnproven("its shard is down");
  }

  /** No earlier round can show an expiry. */
  get #minRound(): number {
    return Math.max(this.floor, this.#promised, this.deadline);
  }

  #endUnproven(why: string): Answered {
    this.result = this.#unproven(why);
    return { kind: "answered", finding: "unproven" };
  }

  #unproven(why: string): SpendResult {
    const reason = `by the gateway's word it missed its deadline, which cannot be proved as ${why}; send it again`;
    return { ...this.#about(), outcome: "unknown", unproven: true, reason, retryAfterMs: 0 };
  }

  #accepted(): Accepted {
    check(this.acceptance, "an acceptance comes without its deadline");
    return { ...this.#about(), outcome: "accepted", acceptance: this.acceptance };
  }

  #about() {
    return { stateId: this.stateId, spend: this.spend, acceptance: this.acceptance };
  }
}
