// This folder decides what a spend or a lookup does next, by the rules of docs/reference/requests.md. Events go in, and actions
// and one time to wake come out. It has no clock, socket or randomness of its own, and it verifies nothing.
// It mirrors Go's internal/client/machine, and both follow test/vectors/requests.json. Times are in milliseconds.

import type { Hash } from "../verify/bytes.js";

/** Why a request was refused. "unreachable" is the client's own: it reached no gateway, so this request never left. */
export type Refusal =
  | "invalid"
  | "overloaded"
  | "full"
  | "no quorum"
  | "unauthorized"
  | "rate limited"
  | "too late"
  | "unreachable"
  | "other";

export type CarrierName = "datagram" | "https" | "stream";

/** What a request is for. */
export interface Ask {
  readonly id: Hash;
  /** Absent for a lookup. */
  readonly spend?: { readonly payload: Hash; readonly lastRound?: number };
  /** Ends a spend at its acceptance. */
  readonly untilAccepted?: boolean;
  readonly carrier: CarrierName;
  /** Lets a request that starts by datagram change carrier. */
  readonly mayUseHttps: boolean;
  readonly timeoutMs: number;
  /** Begins the timeout again at each answer to another request, while this one waits for its turn on a stream. */
  readonly patient?: boolean;
  /** A gateway that has called it in from its line. It starts there, and nothing holds it back. */
  readonly calledBy?: number;
}

/** What a carrier can tell of a try without reading an answer. */
export type Sign =
  /** It has a connection or a kept key; or its Hello has drawn a key that verifies. */
  /** A key gives `expectMs` if the request is to draw no notice. */
  | { readonly kind: "ready" | "key"; readonly roundTripMs: number; readonly expectMs?: number }
  /** A sign of life that is none of the others; a Retry; some of the final answer; an unanswered probe; a Stale. */
  | { readonly kind: "heard" | "cookie" | "part" | "silent" | "stale" }
  /** The socket or the connection has failed. `unsent` if no byte of the request has left. */
  | { readonly kind: "lost"; readonly unsent: boolean };

export interface Refused {
  readonly kind: "refused";
  readonly refusal: Refusal;
  readonly retryAfterMs: number;
  /** By the gateway itself, and not by a shard. */
  readonly busy: boolean;
  /** With the shard's word that the spend is neither logged nor certified. */
  readonly notLogged: boolean;
  /** With `busy`: only its datagram socket is flooded. */
  readonly httpsRoom: boolean;
}

/**
 * A final answer that verifies. "absent" is unspent or expired, and "unproven" expired by the gateway's word alone.
 * A spend has "lapsed" if it is absent from its deadline round, which a lookup must show to be current.
 */
export type Answered =
  | { readonly kind: "answered"; readonly finding: "bound"; readonly payload: Hash }
  | { readonly kind: "answered"; readonly finding: "absent" | "pending" | "unproven" | "lapsed" };

/** What an answer comes to, once it has been checked. */
export type Verdict =
  | Answered
  | Refused
  /** The gateway has the request. */
  | { readonly kind: "notice"; readonly expectMs: number }
  /** The answer is "unknown", with a round that verifies and has reached the spend's deadline; or it is from a fork. */
  | { readonly kind: "overdue" }
  /** The answer is "unknown", or does not verify. */
  | { readonly kind: "inconclusive"; readonly retryAfterMs: number };

/** `deadline` is that of an acceptance, which any answer may bring. */
export type TryEvent = (Sign | Verdict) & { readonly try: number; readonly deadline?: number };

/** The time to wake has come; the caller has given up; or "check rounds" found that the deadline has passed. */
export type Event = TryEvent | { readonly kind: "tick" | "cancel" | "missed" };

export type Action =
  /** Starts a try, without sending the request. A request's first may use a kept key, and the others send a Hello. */
  | { readonly kind: "open"; readonly try: number; readonly carrier: CarrierName; readonly gateway: number }
  /**
   * Once a spend has lapsed, "send" sends a lookup of its state. "repeat" sends the last datagram again. After "close",
   * pass on no more of the try's events: its number is reused.
   */
  | { readonly kind: "send" | "repeat" | "close"; readonly try: number }
  /** Asks for the newest round, to see whether the spend has missed its deadline. */
  | { readonly kind: "check rounds"; readonly gateway: number }
  | ({ readonly kind: "finish" } & Ending);

export interface Ending {
  /** "sent before" is unknown too: this request was refused, but another may have been logged. */
  readonly outcome: "answer" | "accepted" | "refused" | "unknown" | "sent before";
  /** The refusal that stood at the end, if any. A spend that is "refused" with none was never sent. */
  readonly refusal: Refusal | undefined;
  readonly retryAfterMs: number;
  /** Nothing that this request sent can be certified: each send was refused or has expired, or there was none. */
  readonly clean: boolean;
  /** A try is unaccounted for, and may yet get the spend logged. After an expiry, it covers the client's other requests too. */
  readonly stray: boolean;
  /** After an expiry: another of the client's requests may get the state spent after this one's last round. */
  readonly outlasted?: true;
}
