import type { Refusal } from "../machine/events.js";
import type { Hash } from "../verify/bytes.js";
import type { Spend } from "../verify/spend.js";
import type { Binding, CertifiedRound, State, StateProof } from "../verify/verifier.js";

/** Where a spend was first stored, by the gateway's word. */
export interface Acceptance {
  readonly shard: number;
  readonly term: bigint;
  readonly index: bigint;
  /** The last round that can hold the spend. */
  readonly deadline: number;
}

interface About {
  readonly stateId: Hash;
  readonly spend: Spend;
  /** Set if the spend was reported accepted, whatever came of it. */
  readonly acceptance: Acceptance | undefined;
}

interface Setback {
  /** For a person. It may be the gateway's text. */
  readonly reason: string;
  readonly retryAfterMs: number;
}

interface Bound extends About {
  /** It came after a proof that the spend had missed its deadline: another try got the state spent before that was confirmed. */
  readonly revived?: true;
}

/** Interim: stored, and to be certified or expired by its deadline. Hand over no goods yet. */
export type Accepted = About & { readonly outcome: "accepted"; readonly acceptance: Acceptance };

/** The state is bound to this spend's payload. */
export type Certified = Bound & StateProof & Binding & { readonly outcome: "certified" };

/** The state is bound to another payload. */
export type Conflict = Bound & StateProof & Binding & { readonly outcome: "conflict" };

/**
 * The state was unspent after the deadline, and five certifiers confirmed that as current. No try of the
 * wallet's can still be logged. The signature still stands unless it is `dead`: then the proof is from its last round or later, and shows anyone that it can never be certified.
 */
export type Expired = About &
  StateProof & { readonly outcome: "expired"; readonly dead: boolean; readonly proven: true };

/** The spend is forged, or no send of it by this wallet was logged, by the gateways' word. The signature still stands. */
export type Refused = About & Setback & { readonly outcome: "refused"; readonly refusal: Refusal };

/** The spend may have been logged. Send the same one again. */
export type Unknown = About &
  Setback & {
    readonly outcome: "unknown";
    /** The gateway says that the spend missed its deadline, but cannot prove it, or another try may yet be logged. */
    readonly unproven?: true;
    /** This signature can never be certified, but the wallet may have sent another. */
    readonly dead?: true;
    /** Why the last try was refused, if it was. After "unauthorized", get a new token before you send it again. */
    readonly refusal?: Refusal;
  };

export type SpendResult = Certified | Conflict | Expired | Refused | Unknown;

export type LookupResult = State & {
  /** With "unspent": a spend of the state is waiting for its round. Only the gateway's word; false promises nothing. */
  readonly pending: boolean;
  /** With "unspent": five certifiers confirmed that it still held once the lookup had begun. Only a maxAgeMs can waive that. */
  readonly confirmed: boolean;
};

/** A gateway's answer did not verify, and no other gave a good one in time. For a spend, treat it as unknown. */
export class BadAnswerError extends Error {
  override name = "BadAnswerError";
}

/**
 * Two certified rounds cannot be of one chain, so the network has gone back to old data, or has split. The client has
 * told the gateway, and takes no answer from `other`'s chain. For a spend, treat it as unknown. Keep both checkpoints.
 */
export class ForkError extends Error {
  override name = "ForkError";
  readonly held: CertifiedRound;
  readonly other: CertifiedRound;

  constructor(held: CertifiedRound, other: CertifiedRound) {
    super(
      `the network has gone back or split: its round ${other.header.round} contradicts round ${held.header.round}, ` +
        "which this client has verified. Hand over nothing, and tell the network's operator",
    );
    this.held = held;
    this.other = other;
  }
}

/** The network does not give a proof file's answer: the file is false, or its "unspent" has been overtaken. */
export class AnswerDiffersError extends Error {
  override name = "AnswerDiffersError";
}

/** No gateway gave an answer to a read in time. */
export class UnavailableError extends Error {
  override name = "UnavailableError";
  readonly refusal: Refusal | undefined;

  constructor(message: string, refusal?: Refusal) {
    super(message);
    this.refusal = refusal;
  }
}

const MAX_REASON_LENGTH = 300;

/** Makes a gateway's text safe to show on a terminal. */
export function printable(text: string, longest = MAX_REASON_LENGTH): string {
  return text.slice(0, longest).replace(/[\p{C}\p{Zl}\p{Zp}]/gu, " ");
}

export function messageOf(error: unknown): string {
  return printable(error instanceof Error ? error.message : String(error));
}
