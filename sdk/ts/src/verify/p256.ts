import { p256 } from "@noble/curves/nist.js";
import { bytesToNumberBE, equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { join, toHex } from "./bytes.js";
import { check } from "./errors.js";

const { Point } = p256;
const { Fn } = Point;
const NUMBER_BYTES = 32;
/** Starts a compressed point whose y is even. */
const EVEN_Y = 2;

/** The one rule for P-256: ECDSA with SHA-256, where the point R has x equal to r, and an even y. */
export function verifyP256(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  return prefixOfR(key, message, signature) === EVEN_Y;
}

/** Turns an ordinary signature, r and s or DER, into the one that the rule takes. Negating s negates R. */
export function normalizeP256(key: Uint8Array, message: Uint8Array, given: Uint8Array): Uint8Array {
  const signature = given.length === 2 * NUMBER_BYTES ? given : fromDer(given);
  const prefix = signature && prefixOfR(key, message, signature);
  check(signature && prefix, "the signature is not this P-256 key's over the spend's message");
  if (prefix === EVEN_Y) return signature;
  const s = bytesToNumberBE(signature.subarray(NUMBER_BYTES));
  return join(signature.subarray(0, NUMBER_BYTES), Fn.toBytes(Fn.neg(s)));
}

/** What comes before the 65 bytes in a SubjectPublicKeyInfo (RFC 5480). */
const SPKI_PREFIX = "3059301306072a8648ce3d020106082a8648ce3d030107034200";

/** Takes the 65 bytes that WebCrypto and iOS export, or the SubjectPublicKeyInfo that Android and OpenSSL do. */
export function compressP256(key: Uint8Array): Uint8Array {
  const point = pointOf(toHex(key.subarray(0, -65)) === SPKI_PREFIX ? key.subarray(-65) : key);
  check(point, "the key is not a point on P-256, as 65 bytes, 33 bytes or a SubjectPublicKeyInfo");
  return point.toBytes(true);
}

/** Returns the first byte of R's compressed form, if the signature meets all of the rule but the even y. */
function prefixOfR(key: Uint8Array, message: Uint8Array, signature: Uint8Array): number | undefined {
  const r = bytesToNumberBE(signature.subarray(0, NUMBER_BYTES));
  const s = bytesToNumberBE(signature.subarray(NUMBER_BYTES));
  const point = pointOf(key);
  if (!point || !Fn.isValidNot0(r) || !Fn.isValidNot0(s)) return undefined;
  const digest = Fn.create(bytesToNumberBE(sha256(message)));
  const sum = Point.BASE.multiplyUnsafe(Fn.div(digest, s)).add(point.multiplyUnsafe(Fn.div(r, s)));
  if (sum.is0()) return undefined;
  const encoded = sum.toBytes(true);
  return equalBytes(encoded.subarray(1), signature.subarray(0, NUMBER_BYTES)) ? encoded[0] : undefined;
}

function pointOf(key: Uint8Array) {
  try {
    return Point.fromBytes(key);
  } catch {
    return undefined;
  }
}

function fromDer(der: Uint8Array): Uint8Array | undefined {
  try {
    return p256.Signature.fromBytes(der, "der").toBytes("compact");
  } catch {
    return undefined;
  }
}
