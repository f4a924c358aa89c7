import { ed25519 } from "@noble/curves/ed25519.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { Domain, fromHex, type Hash, hashIn, join, parseHash, Reader, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { verifySignature } from "./signature.js";

/** An owner's signed request to bind a state to a payload. It survives JSON.stringify, so it is easy to save. */
export interface Spend {
  readonly owner: Hash;
  readonly source: Hash;
  readonly payload: Hash;
  /** 64 bytes as hex. */
  readonly signature: string;
}

const VERSION = 1;
const ED25519 = 1;
const SIGNATURE_BYTES = 64;
const SEED_BYTES = 32;
/** What comes before the seed in the PKCS #8 form of an Ed25519 key (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** The ID of the state that `owner` spends by naming `source`. */
export function stateId(owner: Hash, source: Hash): Hash {
  return hashIn(Domain.stateId, Uint8Array.of(ED25519), parseHash(owner, "the owner"), parseHash(source, "the source"));
}

/** The bytes that an owner signs, for keys that live in a keystore or in WebCrypto. */
export function spendMessage(network: Hash, spend: Omit<Spend, "signature">): Uint8Array {
  return join(
    utf8ToBytes("keelstone/spend1"),
    parseHash(network, "the network ID"),
    stateId(spend.owner, spend.source),
    parseHash(spend.payload, "the payload"),
  );
}

export function verifySpend(network: Hash, spend: Spend): boolean {
  const signature = fromHex(spend.signature, "the signature", SIGNATURE_BYTES);
  return verifySignature(spend.owner, spendMessage(network, spend), signature);
}

export function encodeSpend(spend: Spend): Uint8Array {
  return join(
    Uint8Array.of(VERSION, ED25519),
    parseHash(spend.owner, "the owner"),
    parseHash(spend.source, "the source"),
    parseHash(spend.payload, "the payload"),
    fromHex(spend.signature, "the signature", SIGNATURE_BYTES),
  );
}

/** Reads the binary form. It does not check the signature. */
export function parseSpend(bytes: Uint8Array): Spend {
  return Reader.whole(bytes, "spend", (r) => {
    r.version();
    check(r.number(1) === ED25519, "the spend has an unknown signature scheme");
    return { owner: r.hash(), source: r.hash(), payload: r.hash(), signature: toHex(r.bytes(SIGNATURE_BYTES)) };
  });
}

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
