// A proof that a state is unspent is true of its round, and says nothing of later ones. A confirmation shows that there
// were none when a nonce was drawn. Five seats lock a round before it is certified, and any five share an honest seat
// with those, which names that round or a later one in every statement that it signs afterwards.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { Domain, type Hash, hashIn, integer, join, Reader, ZERO_HASH } from "./bytes.js";
import { type Header, QUORUM } from "./checkpoint.js";
import { check, StaleError, UnknownEpochError } from "./errors.js";
import { verifySignature } from "./signature.js";

export const NONCE_BYTES = 16;
const MAX_NONCE_DEPTH = 32;

/** One seat's word that it has locked no round after this one. A liar may name any number. */
interface Statement {
  readonly seat: number;
  readonly round: bigint;
  readonly signature: Uint8Array;
}

/** A quorum's statements, in answer to the nonces under a root. */
export interface Confirmation {
  readonly epoch: number;
  readonly root: Hash;
  readonly statements: readonly Statement[];
}

/** It verifies nothing. */
export function parseConfirmation(bytes: Uint8Array): Confirmation {
  return Reader.whole(bytes, "confirmation", (r) => {
    r.version();
    return {
      epoch: r.number(4),
      root: r.hash(),
      statements: r.list(QUORUM, () => ({ seat: r.number(1), round: r.uint64(), signature: r.bytes(64) })),
    };
  });
}

export function confirmMessage(network: Hash, epoch: number, root: Hash, round: bigint): Uint8Array {
  return join(utf8ToBytes("keelstone/confirm1"), network, integer(epoch, 4), root, integer(round, 8));
}

export function checkStatements(network: Hash, confirmation: Confirmation, committee: readonly Hash[]): void {
  const { epoch, root, statements } = confirmation;
  let before = -1;
  for (const { seat, round, signature } of statements) {
    const key = committee[seat];
    check(key && seat > before, "the confirmation has statements from unknown, repeated or unordered seats");
    const signed = verifySignature(key, confirmMessage(network, epoch, root, round), signature);
    check(signed, `certifier ${seat} did not sign the confirmation`);
    before = seat;
  }
}

/** The root to which a path leads. Each node hashes its lesser child first, so a path needs no index. */
export function nonceRoot(nonce: Uint8Array, path: Uint8Array): Hash {
  check(nonce.length === NONCE_BYTES && nonce.some(Boolean), `a nonce is ${NONCE_BYTES} bytes, and not all zero`);
  const siblings = Reader.whole(path, "nonce's path", (r) => r.list(r.number(1), () => r.hash()));
  check(siblings.length <= MAX_NONCE_DEPTH, `the nonce's path has over ${MAX_NONCE_DEPTH} hashes`);
  const leaf = hashIn(Domain.nonceLeaf, nonce);
  return siblings.reduce((below, sibling) => hashIn(Domain.nonceNode, ...[below, sibling].sort()), leaf);
}

/** A Verifier, whose newest epoch may advance. */
interface Knowledge {
  readonly epoch: number;
}

/** A confirmation whose signatures have been verified. Only a Verifier makes one. */
export class Confirmed {
  readonly #verifier: Knowledge;
  readonly #confirmation: Confirmation;

  constructor(verifier: Knowledge, confirmation: Confirmation) {
    this.#verifier = verifier;
    this.#confirmation = confirmation;
  }

  /** Checks that no later round than this had been certified when the nonce was drawn. If one may have, it throws StaleError. */
  requireCovers({ header }: { readonly header: Header }, nonce: Uint8Array, path: Uint8Array): void {
    const { epoch, root, statements } = this.#confirmation;
    check(nonceRoot(nonce, path) === root, "the confirmation does not answer this lookup's nonce");
    requireSitting(this.#verifier, epoch); // a handover may have been learned since
    const ahead = statements.find(({ round }) => round > header.round);
    if (ahead)
      throw new StaleError(`the answer is as of round ${header.round}, and a certifier names round ${ahead.round}`);
    // A committee that has locked its last round truly has none later, while its successor goes on.
    const next = header.epoch + (header.nextCommittee === ZERO_HASH ? 0 : 1);
    if (next !== epoch)
      throw new StaleError(`only epoch ${next} can rule out a round after ${header.round}, not epoch ${epoch}`);
  }
}

export function requireSitting(verifier: Knowledge, epoch: number): void {
  if (epoch > verifier.epoch) throw new UnknownEpochError(`the handover to epoch ${epoch}'s committee is missing`);
  if (epoch < verifier.epoch)
    throw new StaleError(`the confirmation is from epoch ${epoch}, and epoch ${verifier.epoch} has begun`);
}
