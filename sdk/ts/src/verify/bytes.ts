import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { check } from "./errors.js";

/** 32 bytes as hex. The SDK takes either case, with or without 0x, and returns 64 lower-case digits. */
export type Hash = string;

export const HASH_BYTES = 32;
export const ZERO_HASH: Hash = "00".repeat(HASH_BYTES);

export { bytesToHex as toHex };

/** The first byte of everything that is hashed. */
export const Domain = {
  historyLeaf: 0x00,
  historyNode: 0x01,
  leaf: 0x10,
  chain: 0x11,
  bucket: 0x12,
  node: 0x13,
  stateId: 0x14,
  header: 0x15,
  cut: 0x16,
  committee: 0x17,
  nonceLeaf: 0x18,
  nonceNode: 0x19,
} as const;

/** Reads hex digits. `what` names the value in an error. */
export function fromHex(text: unknown, what = "the value", bytes?: number): Uint8Array {
  check(typeof text === "string", `${what} must be a string of hex digits`);
  const digits = text.replace(/^0x/i, "");
  check(!/[^0-9a-f]/i.test(digits), `${what} must hold only hex digits`);
  if (bytes === undefined) check(digits.length % 2 === 0, `${what} must have an even number of hex digits`);
  else check(digits.length === 2 * bytes, `${what} must be ${2 * bytes} hex digits, not ${digits.length}`);
  return hexToBytes(digits);
}

/** Checks a hash or key, and returns the form that compares with ===. */
export function parseHash(text: unknown, what = "a hash"): Hash {
  return bytesToHex(fromHex(text, what, HASH_BYTES));
}

/** SHA-256 of the parts joined, for making sources and payloads. A string counts as its UTF-8 bytes. */
export function hashOf(...parts: (Uint8Array | string)[]): Hash {
  return bytesToHex(sha256(concatBytes(...parts.map((part) => (typeof part === "string" ? utf8ToBytes(part) : part)))));
}

/** Joins bytes and hex that has already been checked. */
export function join(...parts: (Uint8Array | Hash)[]): Uint8Array<ArrayBuffer> {
  return concatBytes(...parts.map((part) => (typeof part === "string" ? hexToBytes(part) : part)));
}

export function hashIn(domain: number, ...parts: (Uint8Array | Hash)[]): Hash {
  return hashOf(join(Uint8Array.of(domain), ...parts));
}

/** Big-endian, and two's complement if negative. */
export function integer(value: number | bigint, bytes: number): Uint8Array {
  const all = new Uint8Array(8);
  new DataView(all.buffer).setBigUint64(0, BigInt(value));
  return all.subarray(8 - bytes);
}

/** Reads one binary form. `what` names it in errors. */
export class Reader {
  #rest: Uint8Array;
  readonly #what: string;

  private constructor(bytes: Uint8Array, what: string) {
    this.#rest = bytes;
    this.#what = what;
  }

  /** Runs `read`, which must use up the bytes exactly. */
  static whole<T>(bytes: Uint8Array, what: string, read: (reader: Reader) => T): T {
    const reader = new Reader(bytes, what);
    const value = read(reader);
    check(reader.left === 0, `the ${what} has bytes left over`);
    return value;
  }

  get left(): number {
    return this.#rest.length;
  }

  bytes(count: number): Uint8Array {
    check(count <= this.#rest.length, `the ${this.#what} is cut short`);
    const taken = this.#rest.subarray(0, count);
    this.#rest = this.#rest.subarray(count);
    return taken;
  }

  /** Runs `read`, and also returns the bytes that it took. */
  withBytes<T>(read: () => T): [T, Uint8Array] {
    const before = this.#rest;
    const value = read();
    return [value, before.subarray(0, before.length - this.#rest.length)];
  }

  hash(): Hash {
    return bytesToHex(this.bytes(HASH_BYTES));
  }

  list<T>(count: number, read: () => T): T[] {
    return Array.from({ length: count }, read);
  }

  version(): void {
    const version = this.number(1);
    check(version === 1, `the ${this.#what} has version ${version}, and this SDK reads only version 1`);
  }

  uint64(): bigint {
    return BigInt(`0x${bytesToHex(this.bytes(8))}`);
  }

  /** No round, count or time that an honest certifier signs is beyond a JavaScript number. */
  number(bytes: number): number {
    return this.#exact(this.bytes(bytes).reduce((value, byte) => value * 256 + byte, 0));
  }

  signed(): number {
    return this.#exact(Number(BigInt.asIntN(64, this.uint64())));
  }

  #exact(value: number): number {
    check(Number.isSafeInteger(value), `the ${this.#what} holds a number that is out of range`);
    return value;
  }
}
