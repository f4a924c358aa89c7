import type { Hash } from "../verify/bytes.js";
import type { Ask } from "./events.js";
import { Filter } from "./filter.js";

/** How many unsettled states are kept, and how many of the latest certified spends. */
export const KEPT = 1 << 14;
const SPILLED_BITS = 1 << 20;

type About = Pick<Ask, "id" | "spend">;
type Signed = NonNullable<Ask["spend"]>;

/** What a request leaves behind. An expiry clears nothing: another request may have been accepted since its round. */
export interface Legacy {
  /** The payload, if the state was proved spent. */
  readonly boundTo?: Hash;
  readonly maybeLogged?: boolean;
  readonly refused?: boolean;
  readonly expired?: boolean;
  /** Some try is unaccounted for. */
  readonly stray?: boolean;
}

/** What waits to be sent about one state: calls, and spends that are in line for a turn. */
interface Queue {
  requests: number;
  spends: number;
  /** A spend of the state was unsettled when one joined, or has since ended in anything but a refusal. */
  mayBeHeld: boolean;
}

/**
 * What a client knows across requests: which states have a spend that may have been logged. A gateway's refusal speaks
 * only for one request, so without this a spend could be "accepted", and then "refused" when it is sent again.
 *
 * Its size is bounded, apart from entries for each request under way. Past the bound it errs towards "unknown".
 */
export class SentSpends {
  /** Counts the requests for each state, by its ID, for each spend, by that and its payload, and for each last round of it. */
  readonly #underWay = new Map<string, number>();
  readonly #queues = new Map<Hash, Queue>();
  /**
   * The states that were left "accepted" or "unknown", each with its payload unless there were several.
   * `strayUntil` is the latest round that may certify a try which is unaccounted for, or 0 if there is none.
   */
  readonly #unsettled = new Map<
    Hash,
    { readonly deadline: number; readonly only: Hash | undefined; readonly strayUntil: number }
  >();
  /** Has a bit set for each unsettled state that did not fit. States share bits, so none is ever cleared. */
  #spilled: Uint8Array | undefined;
  /** The state ID and payload of each, oldest first. */
  readonly #certified = new Set<string>();
  /** Those that were pushed out. */
  readonly #older = new Filter();
  readonly #keepsOlder: boolean;

  /** Only a client that relies on nothing else for "refused" needs all its certified spends. */
  constructor(keepsOlder = true) {
    this.#keepsOlder = keepsOlder;
  }

  /** Notes a new request. If a spend of the state is under way or unsettled, returns its deadline or 0. */
  begin({ id, spend }: About): number | undefined {
    const earlier = this.#unsettled.get(id) ?? (this.#underWay.has(id) ? { deadline: 0 } : undefined);
    if (spend) this.#count(id, spend, 1);
    // One after the last round is a lie, or was promised to another signature.
    return earlier && Math.min(earlier.deadline, spend?.lastRound ?? Infinity);
  }

  /**
   * Notes that a request has ended. For one that was refused, it reports whether another may have been logged, and for
   * one that expired, whether another may still be.
   */
  end(
    { id, spend }: About,
    { boundTo, maybeLogged, refused, expired, stray = false }: Legacy,
    deadline: number,
  ): boolean {
    if (boundTo && (spend || this.#unsettled.has(id))) this.#settle(id, boundTo);
    if (!spend) return false;
    this.#count(id, spend, -1);
    const queue = this.#queues.get(id);
    if (queue && !refused) queue.mayBeHeld = true;
    if (maybeLogged) this.#keepUnsettled(id, spend.payload, deadline, stray ? (spend.lastRound ?? Infinity) : 0);
    if (expired) return this.#mayOutlive(id, spend.payload, deadline);
    return refused === true && this.#mayBeLogged(id, spend.payload);
  }

  /** Notes that a request which has begun now waits to be sent, or no longer does. */
  countQueued({ id, spend }: About, change: 1 | -1): void {
    const queue = this.#queues.get(id) ?? { requests: 0, spends: 0, mayBeHeld: false };
    queue.requests += change;
    if (spend) queue.spends += change;
    queue.mayBeHeld ||= this.#unsettled.has(id);
    if (queue.requests > 0) this.#queues.set(id, queue);
    else this.#queues.delete(id);
  }

  /** Whether a spend of the state is under way and not queued, and whether a gateway may hold one that has ended. */
  ahead(id: Hash): [ahead: boolean, mayBeHeld: boolean] {
    const queue = this.#queues.get(id);
    return [(this.#underWay.get(id) ?? 0) > (queue?.spends ?? 0), queue?.mayBeHeld ?? false];
  }

  /** Whether a request with a later last round than this one's, or with none, may get the state spent. */
  outlasts({ id, spend }: About): boolean {
    if (!spend?.lastRound) return false;
    const { strayUntil = 0, deadline = 0 } = this.#unsettled.get(id) ?? {};
    const underWay = (key: string) => this.#underWay.get(id + spend.payload + key) ?? 0;
    const resigned = underWay("") > underWay(`${spend.lastRound}`);
    return Math.max(strayUntil, deadline) > spend.lastRound || this.#isSpilled(id) || resigned;
  }

  #count(id: Hash, { payload, lastRound }: Signed, change: number): void {
    for (const key of [id, id + payload, ...(lastRound ? [id + payload + lastRound] : [])]) {
      const count = (this.#underWay.get(key) ?? 0) + change;
      if (count > 0) this.#underWay.set(key, count);
      else this.#underWay.delete(key);
    }
  }

  /** Notes the payload that a state is bound to. After a "conflict", that may be an earlier request's. */
  #settle(id: Hash, payload: Hash): void {
    this.#unsettled.delete(id);
    this.#certified.add(id + payload);
    const [oldest = ""] = this.#certified;
    if (this.#certified.size <= KEPT) return;
    this.#certified.delete(oldest);
    if (this.#keepsOlder) this.#older.add(oldest);
  }

  #keepUnsettled(id: Hash, payload: Hash, latest: number, strayUntil: number): void {
    if (this.#unsettled.size === KEPT && !this.#unsettled.has(id)) {
      this.#spilled ??= new Uint8Array(SPILLED_BITS / 8);
      for (const old of this.#unsettled.keys()) {
        const [index, bit] = spilledBit(old);
        this.#spilled[index] = (this.#spilled[index] ?? 0) | bit;
      }
      this.#unsettled.clear();
    }
    const earlier = this.#unsettled.get(id) ?? { deadline: 0, only: payload, strayUntil };
    this.#unsettled.set(id, {
      deadline: Math.max(earlier.deadline, latest),
      only: earlier.only === payload ? payload : undefined,
      strayUntil: Math.max(earlier.strayUntil, strayUntil),
    });
  }

  /** Whether another request for the state may get a spend certified after this deadline. */
  #mayOutlive(id: Hash, payload: Hash, deadline: number): boolean {
    const { strayUntil = 0, deadline: promised = 0 } = this.#unsettled.get(id) ?? {};
    return strayUntil > 0 || promised > deadline || this.#isSpilled(id) || this.#underWay.has(id + payload);
  }

  #isSpilled(id: Hash): boolean {
    const [index, bit] = spilledBit(id);
    return ((this.#spilled?.[index] ?? 0) & bit) !== 0;
  }

  #mayBeLogged(id: Hash, payload: Hash): boolean {
    const state = this.#unsettled.get(id);
    const unsettled = state !== undefined && (state.only ?? payload) === payload;
    const known = [this.#underWay, this.#certified, this.#older].some((spends) => spends.has(id + payload));
    return this.#isSpilled(id) || unsettled || known;
  }
}

function spilledBit(id: Hash): [index: number, bit: number] {
  const place = Number.parseInt(id.slice(-8), 16) % SPILLED_BITS;
  return [place >> 3, 1 << (place & 7)];
}
