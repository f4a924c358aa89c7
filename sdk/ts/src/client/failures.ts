import { Code, ConnectError } from "@connectrpc/connect";
import type { Gateway } from "../carriers/gateway.js";
import type { Refusal } from "../machine/events.js";
import { NO_ANSWER } from "../time.js";
import { BadAnswerError, ForkError, messageOf, UnavailableError } from "./result.js";
import type { Trust } from "./trust.js";

/** Why a gateway has refused a try, if it has. */
export function refusalIn(failure: unknown): Refusal | undefined {
  if (failure instanceof UnavailableError) return failure.refusal;
  const { code } = ConnectError.from(failure);
  if (code === Code.InvalidArgument) return "invalid";
  return code === Code.Unauthenticated || code === Code.PermissionDenied ? "unauthorized" : undefined;
}

/** A run of failed tries. The worst is a fork, then a false answer, then a refusal, then a rate limit, and then a missing answer. */
export class Failures {
  worst: Error = new UnavailableError("no gateway answers");
  /** The gateways that blame the request or its token or are on another chain, and those that lack the round. One alone may be lying. */
  readonly refusing = new Set<Gateway>();
  readonly lacking = new Set<Gateway>();
  /** Those whose latest word was false, or a refusal. Silence is neither: rounds may be paused. */
  readonly failing = new Set<Gateway>();
  readonly #trust: Trust;
  readonly #began = performance.now();
  #any = false;

  constructor(trust: Trust) {
    this.#trust = trust;
  }

  get ms(): number {
    return performance.now() - this.#began;
  }

  add(gateway: Gateway, failure: unknown): void {
    const error = this.#trust.blame(gateway, failure);
    const { code, rawMessage } = ConnectError.from(error);
    const refusal = refusalIn(error);
    const refuses = refusal === "unauthorized" || refusal === "invalid" || error instanceof ForkError;
    if (refuses) this.refusing.add(gateway);
    if (refuses || error instanceof BadAnswerError) this.failing.add(gateway);
    else this.failing.delete(gateway);
    if (code === Code.NotFound) this.lacking.add(gateway);
    // The timeout usually cuts the last try short, which says less than what the earlier ones were told.
    if (this.worst instanceof ForkError || (this.#any && rawMessage === NO_ANSWER)) return;
    this.#any = true;
    if (error instanceof ForkError || error instanceof BadAnswerError) {
      this.worst = error;
    } else if (!(this.worst instanceof BadAnswerError) && (this.refusing.size === 0 || this.refusing.has(gateway))) {
      if (!refusal && refusalIn(this.worst) === "rate limited") return;
      this.worst = new UnavailableError(`${gateway.url}: ${messageOf(rawMessage)}`, refusal);
    }
  }
}
