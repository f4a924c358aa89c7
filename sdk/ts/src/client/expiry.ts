// Only the gateway that took a spend tells of its expiry, and only once. While the shard is down, any other just
// refuses it. A caller that knows the deadline looks in the rounds instead. That proves nothing, but ends the wait at
// the deadline: the result is "unknown" and `unproven`.

import type { Gateway } from "../carriers/gateway.js";
import { within } from "../time.js";
import { check } from "../verify/errors.js";
import type { CutRound } from "./request.js";
import type { Trust } from "./trust.js";

const ASK_TIMEOUT_MS = 3000;
/** Requests that are refused this close together share one question. */
const SHARE_MS = 250;

export class Expiries {
  readonly #trust: Trust;
  readonly #asked = new Map<Gateway, { at: number; answer: Promise<CutRound> }>();

  constructor(trust: Trust) {
    this.#trust = trust;
  }

  newest(gateway: Gateway): Promise<CutRound> {
    const asked = this.#asked.get(gateway);
    if (asked && performance.now() - asked.at < SHARE_MS) return asked.answer;
    const answer = within(ASK_TIMEOUT_MS, undefined, async (signal) => {
      const { latest, cut } = await gateway.rpc.status({}, { signal });
      check(latest, "the status has no round");
      return { round: await this.#trust.round(gateway, latest.checkpoint, signal), cut };
    });
    this.#asked.set(gateway, { at: performance.now(), answer });
    return answer;
  }
}
