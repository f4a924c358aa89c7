// The messages and the sealing of docs/reference/datagram.md. This folder needs Node.

import { createDecipheriv } from "node:crypto";
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { type Hash, integer, join } from "../verify/bytes.js";
import { check } from "../verify/errors.js";

const VERSION = 2;
export const Kind = { hello: 1, request: 2, key: 3, answer: 4, retry: 5, stale: 6, busy: 7, reminder: 8 } as const;

/** As a spend's tag, this asks for no notice. The round trip must be short enough for a request to forestall its reminder. */
export const [QUIET_TAG, QUIET_ROUND_TRIP_MS] = [1n, 120];
/** As a spend's tag, this says that the phone waits only for the acceptance, so the spend should wait for no batch. */
export const PROMPT_TAG = 2n;

export const ID_BYTES = 8;
const COOKIE_AT = 2 + ID_BYTES;
const HEADER_BYTES = COOKIE_AT + 16;
const KEY_ID_BYTES = 4;
const TAG_BYTES = 16;
/** All of a request but its plaintext. */
const REQUEST_OVERHEAD = HEADER_BYTES + KEY_ID_BYTES + 32 + TAG_BYTES;
/** An answer starts with its nonce: the version, the kind, the ID and its number. */
const NONCE_BYTES = COOKIE_AT + 2;
/** An address with no cookie is sent at most three times its own bytes, so what it sends is padded to these sizes. */
const [SHORT_HELLO_BYTES, PROVEN_REQUEST_BYTES, LONG_ASK_BYTES] = [256, 600, 800];
const [MAX_BYTES, MAX_ANSWER_BYTES] = [1200, 1472];
const MAX_PARTS = 16;

export const text = (value: string) => new TextEncoder().encode(value);

export interface Message {
  readonly kind: number;
  readonly id: Buffer;
  /** An answer has none, and is opened from its whole datagram. */
  readonly cookie: Buffer;
  readonly body: Buffer;
}

export function parseMessage(datagram: Buffer): Message | undefined {
  const most = datagram[1] === Kind.answer ? MAX_ANSWER_BYTES : MAX_BYTES;
  if (datagram.length < HEADER_BYTES || datagram.length > most || datagram[0] !== VERSION) return undefined;
  return {
    kind: datagram.readUInt8(1),
    id: datagram.subarray(2, COOKIE_AT),
    cookie: datagram.subarray(COOKIE_AT, HEADER_BYTES),
    body: datagram.subarray(HEADER_BYTES),
  };
}

const start = (kind: number, id: Uint8Array) => join(Uint8Array.of(VERSION, kind), id);
const padTo = (size: number, bytes: Uint8Array) => join(bytes, new Uint8Array(size - bytes.length));
const field = (bytes: Uint8Array) => join(integer(bytes.length, 2), bytes);

/** A public authority's chain is longer than that of a network's own ca. */
export const hello = (id: Uint8Array, ownAuthority: boolean) =>
  padTo(ownAuthority ? SHORT_HELLO_BYTES : LONG_ASK_BYTES, start(Kind.hello, id));

/** This draws a Retry in place of the key, so it adds next to nothing to a full link. */
export const bareHello = (id: Uint8Array) => padTo(HEADER_BYTES, start(Kind.hello, id));

/** The seal does not cover the cookie, so a request that is sent again with one is still the same request. */
export const setCookie = (datagram: Uint8Array, cookie: Uint8Array) => datagram.set(cookie, COOKIE_AT);

/** A request's plaintext. `asked` is an encoded StreamRequest. */
export function contents(stampMs: number, token: string, asked: Uint8Array, hasCookie: boolean): Uint8Array {
  const bytes = join(integer(stampMs, 8), field(text(token)), field(asked));
  const sizes = [...(hasCookie ? [PROVEN_REQUEST_BYTES] : []), LONG_ASK_BYTES, MAX_BYTES];
  const size = sizes.find((size) => REQUEST_OVERHEAD + bytes.length <= size);
  if (!size) throw new RangeError("the request is too large for a datagram");
  return padTo(size - REQUEST_OVERHEAD, bytes);
}

export const suite = new CipherSuite({
  kem: new DhkemX25519HkdfSha256(),
  kdf: new HkdfSha256(),
  aead: new Aes128Gcm(),
});

/** Returns a request with no cookie, and the secret that opens its answers. Only a test of the vectors gives `oneTimeKey`. */
export async function sealRequest(
  network: Hash,
  to: Uint8Array,
  id: Uint8Array,
  plaintext: Uint8Array,
  oneTimeKey?: CryptoKeyPair,
): Promise<{ datagram: Uint8Array; secret: Uint8Array }> {
  const sender = await suite.createSenderContext({
    recipientPublicKey: await suite.kem.deserializePublicKey(to),
    info: join(text("keelstone/datagram2 request\0"), network),
    ekm: oneTimeKey,
  });
  const associated = start(Kind.request, id);
  const ciphertext = new Uint8Array(await sender.seal(plaintext, associated));
  const enc = new Uint8Array(sender.enc);
  const secret = new Uint8Array(await sender.export(text("keelstone/datagram2 response"), 16));
  const datagram = join(padTo(HEADER_BYTES, associated), to.subarray(0, KEY_ID_BYTES), enc, ciphertext);
  return { datagram, secret };
}

/** Returns an answer's plaintext, or throws. */
export function openAnswer(secret: Uint8Array, datagram: Buffer): Buffer {
  const [nonce, body] = [datagram.subarray(0, NONCE_BYTES), datagram.subarray(NONCE_BYTES)];
  const cipher = createDecipheriv("aes-128-gcm", secret, nonce, { authTagLength: TAG_BYTES });
  cipher.setAuthTag(body.subarray(-TAG_BYTES));
  return Buffer.concat([cipher.update(body.subarray(0, -TAG_BYTES)), cipher.final()]);
}

/** One datagram's share of an announcement or a final answer. In a notice, both numbers are zero. */
export interface Part {
  readonly index: number;
  readonly count: number;
  readonly piece: Buffer;
}

export function parsePart(bytes: Buffer): Part {
  const [index = 0, count = 0] = bytes;
  check(bytes.length >= 3 && count <= MAX_PARTS && index < Math.max(count, 1), "a malformed part");
  return { index, count, piece: bytes.subarray(2) };
}

/** Gathers parts, in any order and however often each comes. */
export class Pieces {
  #have: (Buffer | undefined)[] = [];

  /** Returns the whole, once it has every part. */
  add({ index, count, piece }: Part): Buffer | undefined {
    if (count === 0) return undefined;
    if (this.#have.length !== count) this.#have = new Array(count).fill(undefined);
    this.#have[index] = piece;
    return this.#have.every((piece) => piece !== undefined) ? Buffer.concat(this.#have) : undefined;
  }
}
