// The Knock and the Turn of docs/reference/datagram.md. A browser sends the same bytes by HTTPS.

import { integer, join } from "../verify/bytes.js";

const [VERSION, KNOCK, TURN] = [2, 9, 10];
const [ID_AT, TICKET_AT, CALL_AT, WAIT_AT, EXPECTED_AT, TURN_BYTES] = [2, 10, 26, 27, 31, 35];
const CALLS = [undefined, "come back", "come in", "give up"] as const;

export const KNOCK_ID_BYTES = TICKET_AT - ID_AT;

/** What a Turn says. */
export interface Summons {
  readonly call: NonNullable<(typeof CALLS)[number]>;
  readonly ticket: Uint8Array;
  /** How long until the phone should act, and until it is likely to be let in. */
  readonly waitMs: number;
  readonly expectedMs: number;
}

/** Sends a Knock as one datagram, to the gateway at `url` or to its `room`, and resolves with the Turn. */
export type Knocker = (
  url: string,
  room: string | undefined,
  knock: Uint8Array,
  signal: AbortSignal,
) => Promise<Summons>;

/** Asks for a turn, for a phone that will wait so much longer. `ticket` is that of its last Turn. */
export function encodeKnock(id: Uint8Array, ticket: Uint8Array | undefined, patienceMs: number): Uint8Array {
  const patience = integer(Math.floor(Math.min(Math.max(patienceMs, 0), 2 ** 32 - 1)), 4);
  return join(Uint8Array.of(VERSION, KNOCK), id, ticket ?? new Uint8Array(CALL_AT - TICKET_AT), patience);
}

/** Returns nothing unless `reply` is the Turn that answers `knock`. */
export function parseTurn(reply: Uint8Array, knock: Uint8Array): Summons | undefined {
  const call = CALLS[reply[CALL_AT] ?? 0];
  const sameId = knock.subarray(ID_AT, TICKET_AT).every((byte, at) => byte === reply[ID_AT + at]);
  if (reply.length !== TURN_BYTES || reply[0] !== VERSION || reply[1] !== TURN || !sameId || !call) return undefined;
  const view = new DataView(reply.buffer, reply.byteOffset);
  const ticket = Uint8Array.from(reply.subarray(TICKET_AT, CALL_AT));
  return { call, ticket, waitMs: view.getUint32(WAIT_AT), expectedMs: view.getUint32(EXPECTED_AT) };
}
