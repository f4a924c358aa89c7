// A network that is restored from old data certifies other rounds under numbers that it has used, and every one of
// them verifies. Only someone who holds a round from before can tell. This file does no input or output.

import type { Hash } from "../verify/bytes.js";
import type { Header } from "../verify/checkpoint.js";
import type { CertifiedRound, Verifier } from "../verify/verifier.js";

const MAX_HASHES = 512;

/** The one chain of rounds that a client follows. */
export class Lineage {
  /** The highest round verified, linked or not. "Unspent" is never accepted from before it. */
  newest = 0;
  #newestEpoch = 0;
  readonly #verifier: Verifier;
  #held: CertifiedRound | undefined;
  /** Of the held round and some before it, by number. */
  readonly #hashes = new Map<number, Hash>();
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
    if (this.#held && !this.#verifier.isCurrent(this.#held)) {
      this.#held = undefined;
      this.#hashes.clear();
      this.#strays.clear();
    }
    return this.#held;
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
    // The child of an older round shows nothing: that is just what a network that went back certifies first.
    return header.round === held.round + 1 ? true : undefined;
  }

  /**
   * Whether the network has missed no slot between the held round and this one. Rounds close on a fixed grid, and going
   * back takes time and repeats numbers, so such a network has not gone back.
   */
  unbrokenTo({ header }: CertifiedRound): boolean {
    const held = this.held?.header;
    if (!held || this.#strays.size > 0) return false;
    const { roundMs } = this.#verifier.network;
    return Math.abs(header.time - held.time - (header.round - held.round) * roundMs) < roundMs / 2;
  }

  /** Takes a round that has been shown to lie on the held chain. It returns whether that is now the held one. */
  link(round: CertifiedRound): boolean {
    const { header, hash } = round;
    const advances = header.round > (this.held?.header.round ?? 0);
    this.#raise(header);
    if (header.round === 0) return false;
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
