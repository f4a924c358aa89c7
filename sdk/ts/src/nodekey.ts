import { createPrivateKey, type KeyObject, randomBytes, sign } from "node:crypto";
import { OwnerKey as PortableKey, SEED_BYTES, seedInPem } from "./verify/keys.js";

/** An OwnerKey that has Node sign. The signatures are the same, and come many times faster than from JavaScript. */
export class OwnerKey extends PortableKey {
  readonly #key: KeyObject;

  constructor(seed: Uint8Array) {
    super(seed);
    const [d, x] = [Buffer.from(seed), Buffer.from(this.publicKey, "hex")].map((half) => half.toString("base64url"));
    this.#key = createPrivateKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", d, x } });
  }

  static override generate(): OwnerKey {
    return new OwnerKey(randomBytes(SEED_BYTES));
  }

  static override fromPem(pem: string): OwnerKey {
    return new OwnerKey(seedInPem(pem));
  }

  protected override signMessage(message: Uint8Array): Uint8Array {
    return sign(null, message, this.#key);
  }
}
