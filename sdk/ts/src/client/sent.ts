import type { Hash } from "../verify/bytes.js";
import { type Spend, stateId } from "../verify/spend.js";
import type { Accepted, SpendResult } from "./result.js";

/** How many unsettled states are kept, and how many of the latest certified spends. */
export const KEPT = 1 << 14;
const SPILLED_BITS = 1 << 20;

/** What is read of a request once it has ended. */
export interface Tracked {
  readonly stateId: Hash;
  readonly spend: Pick<Spend, "payload">;
  readonly maybeLogged: boolean;
  readonly deadline: number;
}

/**
 * What a client knows across requests: which states have a spend that may have been logged. A gateway's refusal speaks
 * only for one request, so without this a spend could be "accepted", and then "refused" when it is sent again.
 *
 * Its size is bounded, apart from one entry for each state with a request under way. Past the bound it errs towards
 * "unknown".
 */
export class SentSpends {
  /** Counts the requests for each state. */
  readonly #underWay = new Map<Hash, number>();
  /** The states that were left "accepted" or "unknown", each with its deadline if that is known. */
  readonly #unsettled = new Map<Hash, number>();
  /** Has a bit set for each unsettled state that did not fit. States share bits, so none is ever cleared. */
  #spilled: Uint8Array | undefined;
  /** The state ID and payload of each, oldest first. */
  readonly #certified = new Set<string>();

  /** Runs a request. It turns "refused" into "unknown" if another request may have been logged. */
  async track(request: Tracked, run: () => Promise<SpendResult | Accepted>): Promise<SpendResult | Accepted> {
    this.#count(request.stateId, 1);
    let result: SpendResult | Accepted | undefined;
    try {
      result = await run();
    } finally {
      this.#count(request.stateId, -1);
      this.#note(request, result);
    }
    // No shard logs a forged spend.
    if (result.outcome !== "refused" || result.refusal === "invalid" || !this.#mayBeLogged(request)) return result;
    const { refusal: _, ...rest } = result;
    const reason = `an earlier request may have got through, and this one was refused: ${result.reason}`;
    return { ...rest, outcome: "unknown", reason };
  }

  /** A gateway answers for a state that was left "accepted" or "unknown" even when it is busy. */
  isUnsettled(id: Hash): boolean {
    return this.#unsettled.has(id);
  }

  /** The deadline that an earlier request was promised, or 0. */
  deadlineOf({ owner, source, lastRound }: Spend): number {
    // One after the last round is a lie, or was promised to another signature.
    return Math.min(this.#unsettled.get(stateId(owner, source)) ?? 0, lastRound ?? Infinity);
  }

  /** Takes in a lookup's proof that a state is spent. */
  noteSpent(id: Hash, payload: Hash): void {
    if (this.#unsettled.has(id)) this.#settle(id, payload);
  }

  #count(id: Hash, change: number): void {
    const count = (this.#underWay.get(id) ?? 0) + change;
    if (count > 0) this.#underWay.set(id, count);
    else this.#underWay.delete(id);
  }

  /** "expired" settles nothing, as another request may have been accepted since its round. */
  #note({ stateId: id, maybeLogged, deadline }: Tracked, result: SpendResult | Accepted | undefined): void {
    if (result?.outcome === "certified" || result?.outcome === "conflict") this.#settle(id, result.payload);
    else if (maybeLogged && result?.outcome !== "expired") this.#keepUnsettled(id, deadline);
  }

  /** Notes the payload that a state is bound to. After a "conflict", that may be an earlier request's. */
  #settle(id: Hash, payload: Hash): void {
    this.#unsettled.delete(id);
    this.#certified.add(id + payload);
    const [oldest = ""] = this.#certified;
    if (this.#certified.size > KEPT) this.#certified.delete(oldest);
  }

  #keepUnsettled(id: Hash, deadline: number): void {
    if (this.#unsettled.size === KEPT && !this.#unsettled.has(id)) {
      this.#spilled ??= new Uint8Array(SPILLED_BITS / 8);
      for (const old of this.#unsettled.keys()) {
        const [index, bit] = spilledBit(old);
        this.#spilled[index] = (this.#spilled[index] ?? 0) | bit;
      }
      this.#unsettled.clear();
    }
    this.#unsettled.set(id, Math.max(this.#unsettled.get(id) ?? 0, deadline));
  }

  #mayBeLogged({ stateId: id, spend }: Tracked): boolean {
    const [index, bit] = spilledBit(id);
    const spilled = ((this.#spilled?.[index] ?? 0) & bit) !== 0;
    return spilled || this.#unsettled.has(id) || this.#underWay.has(id) || this.#certified.has(id + spend.payload);
  }
}

function spilledBit(id: Hash): [index: number, bit: number] {
  const place = Number.parseInt(id.slice(-8), 16) % SPILLED_BITS;
  return [place >> 3, 1 << (place & 7)];
}
