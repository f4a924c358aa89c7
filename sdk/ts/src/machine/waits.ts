export interface Policy {
  readonly roundMs: number;
  /** Also retries the refusals "overloaded" and "rate limited". A stream waits for its token's rate without it. */
  readonly retryOverloaded: boolean;
  /** Returns a number from 0 up to 1. */
  readonly random: () => number;
}

/** A try that is still opening after this long gets another beside it. */
export const HELLO_MS = 125;
export const HANDSHAKE_MS = 400;
/** How long datagrams may draw nothing at all before HTTPS is opened beside them. */
export const BLOCKED_AFTER_MS = 600;
/** How long a client then starts its requests by HTTPS. */
export const BLOCKED_FOR_MS = 5 * 60_000;
/** How long after one part of an answer the rest count as lost. */
export const PART_MS = 20;
/** Bounds the wait that a notice may ask for. It keeps a NAT's mapping alive. */
export const MAX_EXPECT_MS = 5000;
/** How much longer than it must an answer may take before it is overdue. */
export const LATE_BY_MS = 250;
/** A pause is shorter once the shard has said "not logged", so that its word is still fresh if the caller cancels. */
export const MAX_PAUSE_AFTER_WORD_MS = 700;
/** How much longer another gateway may take to open before a refusal stands. */
export const LAST_OPEN_MS = 1000;
/** Bounds the round trip that is kept with a key. The app may have been held up during that one Hello. */
export const MAX_KEPT_ROUND_TRIP_MS = 500;
/** A stream retries at its own gateway for this long. Unless that has no quorum, any proof begins the time again. */
export const STAY_MS = 3000;
/** How often a queued call looks at the spends ahead of it. */
export const QUEUE_CHECK_MS = 200;
/** How long a spend is still tried once its deadline is seen to have passed. */
export const OVERDUE_MS = 1000;
/** This and a round is how long a lookup may take to confirm an expiry. */
export const CONFIRM_MS = 2000;
/** The first pause between tries that failed or were refused, and the longest that a gateway can ask for. */
export const MIN_RETRY_MS = 100;
export const MAX_RETRY_MS = 2000;
const MAX_BACK_OFF_MS = 1000;

export const jitter = ({ random }: Policy, ms: number) => Math.floor((random() * Math.floor(ms)) / 4);

/** The first wait is exact, since most follow a chance loss. The later ones lose up to a quarter, to spread a crowd. */
export function backOff(policy: Policy, firstMs: number, doublings: number): number {
  if (doublings === 0) return firstMs;
  const ms = Math.min(firstMs * 2 ** doublings, Math.max(MAX_BACK_OFF_MS, 2 * firstMs));
  return ms - jitter(policy, ms);
}

/** The wait before another try, after so many earlier pauses. */
export function pauseMs(policy: Policy, pauses: number, retryAfterMs: number, mostMs: number): number {
  const ms = Math.min(Math.max(Math.min(MIN_RETRY_MS * 2 ** pauses, MAX_BACK_OFF_MS), retryAfterMs), mostMs);
  return ms + jitter(policy, ms);
}

/** How long the reply to a datagram may take. */
export const replyMs = (roundTripMs: number) => roundTripMs + Math.max(roundTripMs / 2, 60);

/**
 * How long a request relies on a gateway that shows life but gives no answer. Only its gateway knows a spend's
 * deadline, so that gets time to report an expiry.
 */
export const tryLimitMs = (roundMs: number, isSpend: boolean) => 4000 + (isSpend ? 9 : 2) * roundMs;
