import { ed25519 } from "@noble/curves/ed25519.js";
import { fromHex, type Hash } from "./bytes.js";

/** The one signature rule: ZIP-215, and no key of small order, since anyone can sign for those. */
export function verifySignature(key: Hash, message: Uint8Array, signature: Uint8Array): boolean {
  const encoded = fromHex(key);
  try {
    const zip215 = true;
    if (ed25519.Point.fromBytes(encoded, zip215).isSmallOrder()) return false;
    return ed25519.verify(signature, message, encoded, { zip215 });
  } catch {
    return false; // not a point on the curve
  }
}
