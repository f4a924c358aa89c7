import type { Refusal } from "../machine/events.js";
import type { Hash } from "../verify/bytes.js";
import type { Freshness } from "../verify/verifier.js";

export interface CallOptions {
  /** Stops trying. A spend then reports the outcome that stands, and a read throws the signal's reason. */
  readonly signal?: AbortSignal;
  /** Replaces the client's timeoutMs. */
  readonly timeoutMs?: number;
  /**
   * Is told how much longer a wait for a turn should take, each time that a gateway says. awaitTurn waits for one, and
   * so does a single spend that finds no room, if its timeout allows.
   */
  readonly onWait?: (expectedMs: number) => void;
}

export interface LookupOptions extends CallOptions, Freshness {
  /** Takes no "unspent" that certifiers do not confirm, whatever a maxAgeMs allows. */
  readonly confirmed?: boolean;
}

export interface ProveOptions extends LookupOptions {
  /**
   * Hears of each refusal and the wait that it asks for, and may end the call with it at once.
   * It is for a caller that can ask for other states instead. One gateway's refusal may be false.
   */
  readonly giveUp?: (why: Refusal, reason: string, waitMs: number) => boolean;
}

export interface Settings {
  readonly network: Hash;
  readonly roundMs: number;
  readonly timeoutMs: number;
  readonly maxAgeMs: number | undefined;
  readonly retryOverloaded: boolean;
  /** The caller set no timeout. */
  readonly patient: boolean;
  readonly newSpends: boolean;
  /** How long a read of rounds waits for one gateway before it tries the next. */
  readonly patienceMs: number;
}

export function freshnessOf({ minRound = 0, maxAgeMs, confirmed }: LookupOptions, settings: Settings): Freshness {
  return { minRound: checkRound(minRound), maxAgeMs: confirmed ? undefined : (maxAgeMs ?? settings.maxAgeMs) };
}

export function checkRound(round: number): number {
  if (!Number.isSafeInteger(round) || round < 0) throw new RangeError(`a round is a whole number, not ${round}`);
  return round;
}

export function defaultTimeoutMs(roundMs: number): number {
  return Math.max(15_000, 3 * roundMs);
}
