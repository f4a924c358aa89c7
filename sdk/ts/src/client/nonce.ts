import { randomBytes } from "@noble/hashes/utils.js";
import { NONCE_BYTES } from "../verify/confirmation.js";

/** Returns the same bytes each time. It draws them at its first call, which is when a lookup is first sent. */
export type Nonce = () => Uint8Array;

/** A nonce serves every lookup that began before it was drawn, so a burst of lookups adds one leaf to a gateway's tree. */
export class Nonces {
  #undrawn: Nonce | undefined;

  /** For a lookup that begins now. */
  next(): Nonce {
    let bytes: Uint8Array | undefined;
    this.#undrawn ??= () => {
      if (!bytes) [bytes, this.#undrawn] = [randomBytes(NONCE_BYTES), undefined];
      return bytes;
    };
    return this.#undrawn;
  }
}
