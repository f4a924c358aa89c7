// What every carrier takes and gives. A carrier moves bytes: it neither verifies nor decides.

import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import type { Sign } from "../machine/events.js";
import { fromHex, type Hash } from "../verify/bytes.js";
import { encodeSpend, type Spend } from "../verify/spend.js";

/** A spend or a lookup. Call `nonce` only to send it, since lookups share one until then. */
export type Question =
  | { readonly spend: Spend; readonly untilAccepted: boolean }
  | { readonly stateId: Hash; readonly minRound: bigint; readonly nonce?: () => Uint8Array };

/** A question as a stream or a datagram carries it, less its tag. */
export type Streamed = { heldRound?: bigint } & (
  | { spend: Uint8Array }
  | { stateId: Uint8Array; minRound: bigint; nonce?: Uint8Array }
);

export function streamed({ question, heldRound: held }: Errand): Streamed {
  const heldRound = held();
  if ("spend" in question) return { spend: encodeSpend(question.spend), heldRound };
  return { stateId: fromHex(question.stateId), minRound: question.minRound, nonce: question.nonce?.(), heldRound };
}

/** A gateway's answer. Nothing in it is trusted yet. */
export type Reply = Pick<pb.Answer, "outcome" | "proof" | "checkpoint" | "acceptance"> & {
  readonly failure?: Pick<pb.Failure, "refusal" | "message" | "retryAfterMs" | "cut"> & {
    readonly gatewayBusy?: boolean;
    readonly notLogged?: boolean;
  };
  readonly pending?: boolean;
  readonly confirmation?: Uint8Array;
  readonly noncePath?: Uint8Array;
  readonly heldHash?: Uint8Array;
};

/** What a carrier reports of a try. A reply or a loss is its last word. */
export type News =
  | Exclude<Sign, { kind: "lost" }>
  | { readonly kind: "lost"; readonly unsent: boolean; readonly error: unknown }
  | { readonly kind: "notice"; readonly expectMs: number; readonly acceptance: pb.Acceptance | undefined }
  /** `httpsRoom` comes with a Busy datagram, from a gateway that could still take a call. `lineMs` is how long a turn would take. */
  | { readonly kind: "reply"; readonly reply: Reply; readonly httpsRoom?: boolean; readonly lineMs?: number };

export function refused(refusal: pb.Refusal, message: string, retryAfterMs = 0, gatewayBusy = false) {
  const failure = { refusal, message, retryAfterMs, gatewayBusy, cut: [] };
  const reply: Reply = { outcome: pb.Outcome.REFUSED, failure, proof: new Uint8Array(), checkpoint: new Uint8Array() };
  return { kind: "reply", reply } as const;
}

export const unauthorized = (message: string) => refused(pb.Refusal.UNAUTHORIZED, message);

/** One try, as its carrier sees it. */
export interface Errand {
  readonly question: Question;
  /** The round that the client holds now, or 0. A request names it, so that its answer links it. */
  heldRound(): bigint;
  /** 0 for a request's first try. It differs for the next at any gateway, so it can choose among their addresses. */
  readonly turn: number;
  /** Only a request's first try may. After silence or a failure, a gateway must be heard before it gets another copy. */
  readonly mayUseKeptKey: boolean;
  /** Another try has sent a Hello, whose key may only be late. */
  readonly awaitsKey: boolean;
  /** Set if this gateway has called the spend in. A datagram shows it in place of a cookie. */
  readonly ticket?: Uint8Array;
  /** Aborts when the try is closed. */
  readonly signal: AbortSignal;
  report(news: News): void;
}

export interface Channel {
  /** It has sent a Hello, and has no key yet. */
  readonly awaitsKey?: boolean;
  /** Its send may be repeated unseen, so a refusal of one copy says nothing of the other. */
  readonly maySendTwice?: boolean;
  send(): void;
  /** Only datagrams are repeated. */
  repeat?(): void;
}

export interface Destination {
  readonly url: string;
  readonly token: string | undefined;
}

/** Opens a try, and reports "ready" or "key" once it can send. */
export type Carrier<To extends Destination> = (gateway: To, errand: Errand) => Channel;
