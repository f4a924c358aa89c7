import { ed25519 } from "@noble/curves/ed25519.js";
import { type Hash, join, parseHash, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { type Spend, spendMessage } from "./spend.js";

const SEED_BYTES = 32;
/** What comes before the seed in the PKCS #8 form of an Ed25519 key (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** An owner's Ed25519 key. Logging it, or putting it in JSON, shows only the public half. */
export class OwnerKey {
  readonly publicKey: Hash;
  readonly #seed: Uint8Array;

  constructor(seed: Uint8Array) {
    check(seed.length === SEED_BYTES, `a key's seed must be ${SEED_BYTES} bytes`);
    this.#seed = Uint8Array.from(seed);
    this.publicKey = toHex(ed25519.getPublicKey(this.#seed));
  }

  static generate(): OwnerKey {
    return new OwnerKey(ed25519.utils.randomSecretKey());
  }

  /** Reads what `keelstone keygen` and `openssl genpkey -algorithm ed25519` write. */
  static fromPem(pem: string): OwnerKey {
    const problem = "the key is not an unencrypted Ed25519 key in PKCS #8 PEM";
    const body = /-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/]{64})-----END/.exec(pem.replace(/\s*\n\s*/g, ""))?.[1];
    check(body, problem);
    const der = Uint8Array.from(atob(body), (c) => c.charCodeAt(0));
    check(toHex(der.subarray(0, -SEED_BYTES)) === PKCS8_PREFIX, problem);
    return new OwnerKey(der.subarray(-SEED_BYTES));
  }

  toPem(): string {
    const body = btoa(String.fromCharCode(...join(PKCS8_PREFIX, this.#seed)));
    return `-----BEGIN PRIVATE KEY-----\n${body}\n-----END PRIVATE KEY-----\n`;
  }

  /** Signs a spend for one network. The same arguments always give the same spend. */
  sign(network: Hash, source: Hash, payload: Hash): Spend {
    const unsigned = {
      owner: this.publicKey,
      source: parseHash(source, "the source"),
      payload: parseHash(payload, "the payload"),
    };
    return { ...unsigned, signature: toHex(ed25519.sign(spendMessage(network, unsigned), this.#seed)) };
  }
}
