// The phone's half of a scan. A reader asks a phone for one signature at a time, and the answer is its 64 bytes:
//
//     version(1) step(1) the gate's name(16) random(8)
//
// Step 0 is the ticket, and step n its nth receipt. A request has no room for a state or a payload. Whoever chose the
// payload could name themselves the ticket's next owner, and whoever chose the state could use up the key's others.

import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { fromHex, HASH_BYTES, type Hash, hashOf, join, parseHash, toHex } from "./verify/bytes.js";
import { check } from "./verify/errors.js";
import { type Spend, stateId, verifySpend } from "./verify/spend.js";

/** A payload is the gate's name, padded with zeros to this size, then the tag, and then random bytes. */
export const NAME_BYTES = 16;
export const TAG = utf8ToBytes("receipts");
export const VALID_NAME = /^[ -~]{1,16}$/;

const REQUEST_VERSION = 1;
const REQUEST_BYTES = 2 + HASH_BYTES - TAG.length;
/** Each step costs the phone about 512 hashes, so a reader cannot keep it busy. */
const LAST_STEP = 255;

/** An OwnerKey, a P256OwnerKey, or your own object for a keystore. It signs anything, so no reader may reach it. */
export interface TicketKey {
  readonly publicKey: string;
  sign(network: Hash, source: Hash, payload: Hash): Spend | Promise<Spend>;
}

/** On a phone: the one ticket that its holder has chosen to show. */
export class Ticket {
  readonly #network: Hash;
  readonly #key: TicketKey;
  readonly #source: Hash;

  constructor(network: Hash, key: TicketKey, source: Hash) {
    this.#network = parseHash(network, "the network ID");
    this.#key = key;
    this.#source = parseHash(source, "the source");
  }

  /**
   * Signs what a reader asks for, if that is a gate's payload for this ticket or one of its receipts. So a reader
   * cannot take the ticket. It can use it up, so answer only while the holder is showing it.
   */
  async answer(request: Uint8Array): Promise<Uint8Array> {
    const { step, payload } = parseRequest(request);
    let source = this.#source;
    for (let i = 0; i < step; i++) source = nextReceipt(this.#key.publicKey, source);
    return fromHex((await this.#key.sign(this.#network, source, payload)).signature, "the signature");
  }
}

/** The name of the gate that a request claims to be from, for the phone to show or to check. */
export const gateOf = (request: Uint8Array): string => parseRequest(request).gate;

/** A ticket as a reader has it: its state, and a link to the phone that has its key. */
export interface Phone {
  readonly owner: string;
  readonly source: Hash;
  /** Takes a request to the phone's `Ticket.answer`, and brings back the answer. It needs a timeout of its own. */
  ask(request: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Has the phone sign one step of a scan, whose state has this source. */
export async function askPhone(phone: Phone, network: Hash, step: number, source: Hash, payload: Hash): Promise<Spend> {
  check(step <= LAST_STEP, `all ${LAST_STEP} of the ticket's receipts belong to scans that gave up`);
  const bytes = fromHex(payload);
  const [name, random] = [bytes.subarray(0, NAME_BYTES), bytes.subarray(NAME_BYTES + TAG.length)];
  const signature = toHex(await phone.ask(join(Uint8Array.of(REQUEST_VERSION, step), name, random)));
  const spend = { owner: phone.owner, source, payload, signature };
  // The phone is a stranger's. Without this, one that lacks the key could finish the holder's scan.
  check(verifySpend(network, spend), "the ticket's key did not sign this scan");
  return spend;
}

function parseRequest(request: Uint8Array) {
  const [version, step = 0] = request;
  const wellFormed = request.length === REQUEST_BYTES && version === REQUEST_VERSION;
  check(wellFormed, `a reader's request must be ${REQUEST_BYTES} bytes, of version ${REQUEST_VERSION}`);
  const payload = toHex(join(request.subarray(2, 2 + NAME_BYTES), TAG, request.subarray(2 + NAME_BYTES)));
  const gate = nameIn(payload);
  check(gate, "a reader's request must name a gate");
  return { step, payload, gate };
}

export function newPayload(gate: string): Hash {
  const bytes = randomBytes(HASH_BYTES).fill(0, 0, NAME_BYTES);
  bytes.set(utf8ToBytes(gate));
  bytes.set(TAG, NAME_BYTES);
  return toHex(bytes);
}

/**
 * The source of the receipt that follows a ticket, or another receipt. Its state ID begins as that one's does, so a
 * scan needs only one shard to be up.
 */
export function nextReceipt(owner: string, after: Hash): Hash {
  const start = stateId(owner, after).slice(0, 2);
  let source = after;
  do source = hashOf("keelstone/receipt1", fromHex(source));
  while (!stateId(owner, source).startsWith(start));
  return source;
}

export function nameIn(payload: Hash): string | undefined {
  const name = String.fromCharCode(...fromHex(payload).subarray(0, NAME_BYTES)).replace(/\0+$/, "");
  return VALID_NAME.test(name) ? name : undefined;
}
