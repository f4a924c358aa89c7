import { utf8ToBytes } from "@noble/hashes/utils.js";
import { Domain, fromHex, HASH_BYTES, type Hash, hashIn, integer, join, parseHash, Reader, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { verifyP256 } from "./p256.js";
import { verifySignature } from "./signature.js";
import type { State } from "./verifier.js";

/** An owner's signed request to bind a state to a payload. It survives JSON.stringify, so it is easy to save. */
export interface Spend {
  /** A public key as hex: 32 bytes for Ed25519, or 33 for compressed P-256. */
  readonly owner: string;
  readonly source: Hash;
  readonly payload: Hash;
  /** The last round that may certify this signature. A shard takes the spend only while that is ten rounds away. */
  readonly lastRound?: number;
  /** 64 bytes as hex. */
  readonly signature: string;
}

export type UnsignedSpend = Omit<Spend, "signature">;

const ED25519 = 1;
const OWNER_BYTES = 33;
const SIGNATURE_BYTES = 64;

/** An owner as it is hashed and sent: 1 and an Ed25519 key, or a P-256 key, which starts with 2 or 3. */
function ownerBytes(owner: string): Uint8Array {
  const key = fromHex(owner, "the owner");
  if (key.length === OWNER_BYTES && (key[0] === 2 || key[0] === 3)) return key;
  check(key.length === HASH_BYTES, "the owner must be 64 hex digits, or 66 that start with 02 or 03 for P-256");
  return join(Uint8Array.of(ED25519), key);
}

/** The first version is for an Ed25519 owner with no last round, and the second for all others. */
export function spendVersion({ owner, lastRound }: UnsignedSpend): 1 | 2 {
  return ownerBytes(owner)[0] === ED25519 && lastRound === undefined ? 1 : 2;
}

/** What ends both the binary form and the message. */
function lastRoundBytes(spend: UnsignedSpend): Uint8Array {
  const { lastRound } = spend;
  if (lastRound === undefined) return new Uint8Array(spendVersion(spend) === 1 ? 0 : 8);
  check(Number.isSafeInteger(lastRound) && lastRound > 0, "the last round must be a whole number from 1 to 2^53 - 1");
  return integer(lastRound, 8);
}

/** The ID of the state that `owner` spends by naming `source`. */
export function stateId(owner: string, source: Hash): Hash {
  return hashIn(Domain.stateId, ownerBytes(owner), parseHash(source, "the source"));
}

/** The bytes that an owner signs, for keys that live in a keystore. */
export function spendMessage(network: Hash, spend: UnsignedSpend): Uint8Array {
  return join(
    utf8ToBytes(`keelstone/spend${spendVersion(spend)}`),
    parseHash(network, "the network ID"),
    stateId(spend.owner, spend.source),
    parseHash(spend.payload, "the payload"),
    lastRoundBytes(spend),
  );
}

export function verifySpend(network: Hash, spend: Spend): boolean {
  const signature = fromHex(spend.signature, "the signature", SIGNATURE_BYTES);
  return verifyOwner(spend.owner, spendMessage(network, spend), signature);
}

/** Checks a signature by the rule of its owner's scheme. */
export function verifyOwner(owner: string, message: Uint8Array, signature: Uint8Array): boolean {
  const key = ownerBytes(owner);
  return key[0] === ED25519 ? verifySignature(owner, message, signature) : verifyP256(key, message, signature);
}

/**
 * Whether a verified state shows, for good, that this signature failed: it was still unspent in the spend's last round,
 * or later. That says nothing of other signatures that the owner has made for the state.
 */
export function isDead(spend: Spend, state: State): boolean {
  if (spend.lastRound === undefined || state.outcome !== "unspent") return false;
  return state.asOf.header.round >= spend.lastRound && state.stateId === stateId(spend.owner, spend.source);
}

export function encodeSpend(spend: Spend): Uint8Array {
  return join(
    Uint8Array.of(spendVersion(spend)),
    ownerBytes(spend.owner),
    parseHash(spend.source, "the source"),
    parseHash(spend.payload, "the payload"),
    fromHex(spend.signature, "the signature", SIGNATURE_BYTES),
    lastRoundBytes(spend),
  );
}

/** Reads the binary form of either version. It does not check the signature. */
export function parseSpend(bytes: Uint8Array): Spend {
  return Reader.whole(bytes, "spend", (r) => {
    const version = r.number(1);
    check(version === 1 || version === 2, `the spend has version ${version}, and this SDK reads versions 1 and 2`);
    const key = r.bytes(OWNER_BYTES);
    const owner = toHex(key[0] === ED25519 ? key.subarray(1) : key);
    const fields = { owner, source: r.hash(), payload: r.hash(), signature: toHex(r.bytes(SIGNATURE_BYTES)) };
    const lastRound = version === 2 ? r.number(8) : 0;
    const spend = { ...fields, ...(lastRound > 0 && { lastRound }) };
    check(spendVersion(spend) === version, "the spend's version does not suit its scheme and last round");
    return spend;
  });
}
