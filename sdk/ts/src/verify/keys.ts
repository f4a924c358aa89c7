import { ed25519 } from "@noble/curves/ed25519.js";
import { fromHex, type Hash, join, parseHash, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { compressP256, normalizeP256 } from "./p256.js";
import { type Spend, spendMessage, type UnsignedSpend } from "./spend.js";

export type SignOptions = Pick<Spend, "lastRound">;

export const SEED_BYTES = 32;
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
    return new OwnerKey(seedInPem(pem));
  }

  toPem(): string {
    const body = btoa(String.fromCharCode(...join(PKCS8_PREFIX, this.#seed)));
    return `-----BEGIN PRIVATE KEY-----\n${body}\n-----END PRIVATE KEY-----\n`;
  }

  /** Signs a spend for one network. The same arguments always give the same spend. */
  sign(network: Hash, source: Hash, payload: Hash, options: SignOptions = {}): Spend {
    const unsigned = unsignedSpend(this.publicKey, source, payload, options);
    return { ...unsigned, signature: toHex(this.signMessage(spendMessage(network, unsigned))) };
  }

  protected signMessage(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#seed);
  }
}

export function seedInPem(pem: string): Uint8Array {
  const problem = "the key is not an unencrypted Ed25519 key in PKCS #8 PEM";
  const der = fromPem(pem, problem);
  check(toHex(der.subarray(0, -SEED_BYTES)) === PKCS8_PREFIX, problem);
  return der.subarray(-SEED_BYTES);
}

const P256 = { name: "ECDSA", namedCurve: "P-256" } as const;

/** An owner's P-256 key, held by WebCrypto. Those made here cannot be exported, not even by the page that made them. */
export class P256OwnerKey {
  /** Compressed: 66 hex digits. */
  readonly publicKey: string;
  /** IndexedDB can store this without exposing the key. Give it to `fromKeyPair` later. */
  readonly keyPair: CryptoKeyPair;

  private constructor(publicKey: string, keyPair: CryptoKeyPair) {
    this.publicKey = publicKey;
    this.keyPair = keyPair;
  }

  static async generate(): Promise<P256OwnerKey> {
    return P256OwnerKey.fromKeyPair(await crypto.subtle.generateKey(P256, false, ["sign", "verify"]));
  }

  static async fromKeyPair(keyPair: CryptoKeyPair): Promise<P256OwnerKey> {
    const exported = new Uint8Array(await crypto.subtle.exportKey("raw", keyPair.publicKey));
    return new P256OwnerKey(p256Owner(exported), keyPair);
  }

  /** Reads what `keelstone keygen --scheme p256` writes. */
  static async fromPem(pem: string): Promise<P256OwnerKey> {
    const problem = "the key is not an unencrypted P-256 key in PKCS #8 PEM";
    const der = fromPem(pem, problem);
    // Only a key that can be exported gives up its public half. That copy is then dropped.
    const readable = await crypto.subtle.importKey("pkcs8", der, P256, true, ["sign"]).catch(() => undefined);
    check(readable, problem);
    const { kty, crv, x, y } = await crypto.subtle.exportKey("jwk", readable);
    return P256OwnerKey.fromKeyPair({
      publicKey: await crypto.subtle.importKey("jwk", { kty, crv, x, y }, P256, true, ["verify"]),
      privateKey: await crypto.subtle.importKey("pkcs8", der, P256, false, ["sign"]),
    });
  }

  /** Signs a spend for one network. Each call gives another signature, and any of them binds the same payload. */
  async sign(network: Hash, source: Hash, payload: Hash, options: SignOptions = {}): Promise<Spend> {
    const unsigned = unsignedSpend(this.publicKey, source, payload, options);
    const message = Uint8Array.from(spendMessage(network, unsigned));
    const signature = await crypto.subtle.sign({ name: "ECDSA", hash: "SHA-256" }, this.keyPair.privateKey, message);
    return withP256Signature(network, unsigned, new Uint8Array(signature));
  }
}

/** Turns a P-256 public key, as a keystore exports it, into an owner. */
export function p256Owner(publicKey: Uint8Array): string {
  return toHex(compressP256(publicKey));
}

/** Completes a spend with a keystore's ECDSA signature over `spendMessage`, given as r and s or in DER. */
export function withP256Signature(network: Hash, unsigned: UnsignedSpend, signature: Uint8Array): Spend {
  const normal = normalizeP256(fromHex(unsigned.owner, "the owner"), spendMessage(network, unsigned), signature);
  return { ...unsigned, signature: toHex(normal) };
}

function unsignedSpend(owner: string, source: Hash, payload: Hash, { lastRound }: SignOptions): UnsignedSpend {
  return {
    owner,
    source: parseHash(source, "the source"),
    payload: parseHash(payload, "the payload"),
    ...(lastRound !== undefined && { lastRound }),
  };
}

function fromPem(pem: string, problem: string): Uint8Array<ArrayBuffer> {
  const keys = pem.match(/-----BEGIN (?:EC |ENCRYPTED )?PRIVATE KEY-----/g) ?? [];
  check(keys.length <= 1, "the text holds more than one private key; keep only the one to use");
  const body = /-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/]+={0,2})-----END/.exec(pem.replace(/\s*\n\s*/g, ""))?.[1];
  const otherForm = /-----BEGIN ((?:EC|ENCRYPTED) PRIVATE KEY)-----/.exec(pem)?.[1];
  check(body || !otherForm, `${problem}, but an ${otherForm}: convert it with openssl pkey -in OLD -out NEW`);
  check(body && body.length % 4 === 0, problem);
  return Uint8Array.from(atob(body), (c) => c.charCodeAt(0));
}
