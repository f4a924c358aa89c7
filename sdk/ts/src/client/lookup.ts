import type { Question, Reply } from "../carriers/carrier.js";
import type { Answered, Ending, Verdict } from "../machine/events.js";
import type { Hash } from "../verify/bytes.js";
import type { Currency, Evidence } from "./currency.js";
import { Request } from "./request.js";
import { type LookupResult, UnavailableError } from "./result.js";

export class LookupRequest extends Request<LookupResult> {
  readonly #currency: Currency;

  constructor(stateId: Hash, currency: Currency) {
    super(stateId);
    this.#currency = currency;
  }

  get question(): Question {
    return { stateId: this.stateId, ...this.#currency.terms(this.floor) };
  }

  override judge(reply: Reply, evidence: Evidence | undefined, httpsRoom: boolean): Verdict {
    if (reply.proof.length === 0) this.#currency.noteFailure();
    return super.judge(reply, evidence, httpsRoom);
  }

  protected conclude(reply: Reply, checked: Evidence | undefined): Answered {
    const [state, evidence] = this.prove(reply, checked);
    if (state.outcome === "spent") {
      this.result = { ...state, pending: false, confirmed: false };
      return { kind: "answered", finding: "bound", payload: state.payload };
    }
    const confirmed = this.#currency.require(evidence, reply.noncePath, this.floor);
    this.result = { ...state, pending: reply.pending === true, confirmed };
    return { kind: "answered", finding: reply.pending ? "pending" : "absent" };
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
