// A network that is restored from old data certifies other rounds under numbers that it has used, and every one of
// them verifies. Only someone who holds a round from before can tell. This file does no input or output.

import { type Hash, toHex } from "../verify/bytes.js";
import { HELD_HASH_BYTES, type Header, MAX_HELD_HASHES } from "../verify/checkpoint.js";
import type { CertifiedRound, Verifier } from "../verify/verifier.js";

const MAX_HASHES = 512;

/** The starts of the hashes in a gateway's word, in hex. */
function splitHashes(heldHash: Uint8Array = new Uint8Array()): string[] {
  const count = Math.min(Math.floor(heldHash.length / HELD_HASH_BYTES), MAX_HELD_HASHES);
  return Array.from({ length: count }, (_, i) =>
    toHex(heldHash.subarray(i * HELD_HASH_BYTES, (i + 1) * HELD_HASH_BYTES)),
  );
}

const startOf = (hash: Hash) => hash.slice(0, 2 * HELD_HASH_BYTES);

/** The one chain of rounds that a client follows. */
export class Lineage {
  /** The highest round verified, linked or not. "Unspent" is never accepted from before it. */
  newest = 0;
  #newestEpoch = 0;
  readonly #verifier: Verifier;
  #held: CertifiedRound | undefined;
  /** Of the held round and some before it, by number. */
  readonly #hashes = new Map<number, Hash>();
  /** The starts of the hashes that gateways have lately given for linked rounds' ancestors. A late answer may be of one. */
  #heard: string[] = [];
  /** Of rounds that have been shown to lie on another chain. */
  readonly #strays = new Set<Hash>();

  constructor(verifier: Verifier) {
    this.#verifier = verifier;
  }

  /**
   * The newest round that was linked, until its epoch ends, as its keys may then be in anyone's hands. So operators who
   * knowingly go on from a backup free their clients by replacing a certifier.
   */
  get held(): CertifiedRound | undefined {
    if (this.#held && !this.#verifier.isCurrent(this.#held)) this.#forget();
    return this.#held;
  }

  #forget(): void {
    this.#held = undefined;
    this.#hashes.clear();
    this.#strays.clear();
    this.#heard = [];
  }

  /** Whether a round lies on the held chain, or undefined if that takes a proof. */
  includes({ header, hash }: CertifiedRound): boolean | undefined {
    const held = this.held?.header;
    if (!held || header.round === 0) return true;
    const [own, parent] = [this.#hashes.get(header.round), this.#hashes.get(header.round - 1)];
    if (own) return own === hash;
    if (this.#strays.has(hash) || (parent && parent !== header.previous)) return false;
    // Dates never fall along a chain.
    if (header.round < held.round ? header.time > held.time : header.time < held.time) return false;
    if (header.round < held.round && this.#strays.size === 0 && this.#heard.includes(startOf(hash))) return true;
    // The child of an older round shows nothing: that is just what a network that went back certifies first.
    return header.round === held.round + 1 ? true : undefined;
  }

  /**
   * Whether a gateway says that the held round is on its chain. A false word can do harm only once the network has gone
   * back, so it counts until that is seen. A word about an earlier round would not do, as two branches may both descend
   * from that.
   */
  vouchedBy(heldHash: Uint8Array | undefined): boolean {
    const { held } = this;
    return held !== undefined && this.#strays.size === 0 && splitHashes(heldHash).includes(startOf(held.hash));
  }

  /** Takes a round that has been shown to lie on the held chain. It returns whether that is now the held one. */
  link(round: CertifiedRound, heldHash?: Uint8Array): boolean {
    const { header, hash } = round;
    const advances = header.round > (this.held?.header.round ?? 0);
    this.#raise(header);
    if (header.round === 0) return false;
    // The first is that of the named round, which may be after this one, and so be no ancestor.
    const ancestors = this.#hashes.has(header.round) ? [] : splitHashes(heldHash).slice(1);
    if (ancestors.length > 0) this.#heard = [...ancestors, ...this.#heard].slice(0, MAX_HASHES);
    this.#hashes.set(header.round - 1, header.previous).set(header.round, hash);
    for (const oldest of this.#hashes.keys()) {
      if (this.#hashes.size <= MAX_HASHES) break;
      if (oldest !== this.#held?.header.round) this.#hashes.delete(oldest);
    }
    if (advances) this.#held = round;
    return advances;
  }

  /** Notes a round that verifies, and is not linked. After a fork, it may be the other chain's. */
  see({ header }: CertifiedRound): void {
    if (this.#strays.size === 0) this.#raise(header);
  }

  /** Notes a round of another chain, whose numbers say nothing of how old an answer from the held one is. */
  disown({ hash }: CertifiedRound): void {
    if (this.#strays.size >= MAX_HASHES) this.#strays.clear();
    this.#strays.add(hash);
    this.newest = this.held?.header.round ?? 0;
  }

  /** A later epoch outranks any round number, which retired keys may have made up. */
  #raise({ epoch, round }: Header): void {
    if (epoch < this.#newestEpoch) return;
    this.newest = epoch > this.#newestEpoch ? round : Math.max(this.newest, round);
    this.#newestEpoch = epoch;
  }
}
