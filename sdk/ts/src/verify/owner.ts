import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { fromHex, HASH_BYTES } from "./bytes.js";

/**
 * Whether an owner is a point of its curve, in its one encoding, and not of small order. Every key made from a private
 * key is. Check it before you pay: the network sees only a payload's hash, and nobody can spend a state of any other.
 */
export function isUsableOwner(owner: string): boolean {
  try {
    const key = fromHex(owner);
    if (key.length === HASH_BYTES) return !ed25519.Point.fromBytes(key).isSmallOrder();
    return key.length === HASH_BYTES + 1 && !p256.Point.fromBytes(key).is0();
  } catch {
    return false;
  }
}
