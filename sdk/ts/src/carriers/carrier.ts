// What every carrier takes and gives. A carrier moves bytes: it neither verifies nor decides.

import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import { fromHex, type Hash } from "../verify/bytes.js";
import { encodeSpend, type Spend } from "../verify/spend.js";

/** A spend or a lookup. */
export type Question =
  { readonly spend: Spend; readonly untilAccepted: boolean } | { readonly stateId: Hash; readonly minRound: bigint };

/** A question as a stream or a datagram carries it, less its tag. */
export type Streamed = { spend: Uint8Array } | { stateId: Uint8Array; minRound: bigint };

export function streamed(question: Question): Streamed {
  if ("spend" in question) return { spend: encodeSpend(question.spend) };
  return { stateId: fromHex(question.stateId), minRound: question.minRound };
}

/** A gateway's answer. Nothing in it is trusted yet. */
export type Reply = Pick<pb.Answer, "outcome" | "proof" | "checkpoint" | "acceptance"> & {
  readonly failure?: Pick<pb.Failure, "refusal" | "message" | "retryAfterMs" | "cut"> & {
    readonly gatewayBusy?: boolean;
  };
  readonly pending?: boolean;
};

export function refused(failure: NonNullable<Reply["failure"]>): Reply {
  return { outcome: pb.Outcome.REFUSED, failure, proof: new Uint8Array(), checkpoint: new Uint8Array() };
}

export function unauthorized(message: string): Reply {
  return refused({ refusal: pb.Refusal.UNAUTHORIZED, message, retryAfterMs: 0, cut: [] });
}

/** A request failed before any of it was sent. */
export class NeverSentError extends Error {}

/** What a carrier reports before a try ends. */
export interface Progress {
  /** A stream passes on the interim "accepted". */
  interim(reply: Reply): void;
  /** The gateway has fallen silent. The try goes on. */
  silent(): void;
}

export interface DatagramRequest {
  /** The gateways, in the order to try them. */
  readonly urls: readonly string[];
  readonly token: string;
  readonly asked: Streamed;
  readonly untilAccepted: boolean;
}

export type DatagramOutcome = ({ readonly reply: Reply; readonly from: string } | { readonly error: unknown }) & {
  /** The first acceptance that was heard of. */
  readonly accepted: pb.Acceptance | undefined;
  /** A sealed request went out that the reply, if any, does not speak for. */
  readonly unanswered: boolean;
};

/** A platform's sealed datagrams. */
export interface Datagrams {
  ask(request: DatagramRequest, signal: AbortSignal): Promise<DatagramOutcome>;
}
