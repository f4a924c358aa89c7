import { utf8ToBytes } from "@noble/hashes/utils.js";
import { Domain, type Hash, hashIn, integer, join, type Reader, toHex, ZERO_HASH } from "./bytes.js";
import { check } from "./errors.js";
import { verifySignature } from "./signature.js";

export const COMMITTEE_SIZE = 7;
/** How much of a header's hash a gateway gives for the round that a client holds. */
export const HELD_HASH_BYTES = 4;
export const MAX_HELD_HASHES = 32;
export const QUORUM = 5;
/**
 * How many of a finished epoch's votes must come from keys that still sit. One honest vote is not enough, as retired keys
 * can deceive two honest certifiers. Five include three honest ones, and a round that those signed stands.
 */
export const SITTING_SIGNERS = QUORUM;

export interface Header {
  readonly network: Hash;
  readonly epoch: number;
  readonly round: number;
  /** Unix milliseconds. */
  readonly time: number;
  readonly previous: Hash;
  readonly root: Hash;
  readonly leaves: number;
  readonly history: Hash;
  readonly cut: Hash;
  readonly nextCommittee: Hash;
}

export interface Vote {
  readonly seat: number;
  readonly signature: string;
}

/** A header and its certificate, not yet verified. */
export interface Checkpoint {
  readonly header: Header;
  readonly term: bigint;
  readonly attempt: bigint;
  readonly votes: readonly Vote[];
}

/** An epoch's last round, and the keys of the next committee. */
export interface Handover {
  readonly checkpoint: Checkpoint;
  readonly next: readonly Hash[];
}

/** How far a round reaches into one shard's log. */
export interface ShardCut {
  readonly shard: number;
  readonly first: number;
  readonly last: number;
  readonly term: bigint;
  readonly index: bigint;
}

export function readHeader(r: Reader): Header {
  r.version();
  return Object.freeze({
    network: r.hash(),
    epoch: r.number(4),
    round: r.number(8),
    time: r.signed(),
    previous: r.hash(),
    root: r.hash(),
    leaves: r.number(8),
    history: r.hash(),
    cut: r.hash(),
    nextCommittee: r.hash(),
  });
}

export function encodeHeader(h: Header): Uint8Array {
  return join(
    integer(1, 1),
    h.network,
    integer(h.epoch, 4),
    integer(h.round, 8),
    integer(h.time, 8),
    h.previous,
    h.root,
    integer(h.leaves, 8),
    h.history,
    h.cut,
    h.nextCommittee,
  );
}

export function headerHash(header: Header): Hash {
  return hashIn(Domain.header, encodeHeader(header));
}

export function readCheckpoint(r: Reader): Checkpoint {
  return {
    header: readHeader(r),
    term: r.uint64(),
    attempt: r.uint64(),
    votes: r.list(r.number(1), () => ({ seat: r.number(1), signature: toHex(r.bytes(64)) })),
  };
}

export function encodeCheckpoint(c: Checkpoint): Uint8Array {
  const votes = c.votes.flatMap((vote) => [integer(vote.seat, 1), vote.signature]);
  return join(encodeHeader(c.header), integer(c.term, 8), integer(c.attempt, 8), integer(c.votes.length, 1), ...votes);
}

export function readHandover(r: Reader): Handover {
  return { checkpoint: readCheckpoint(r), next: r.list(COMMITTEE_SIZE, () => r.hash()) };
}

export function encodeHandover(handover: Handover): Uint8Array {
  return join(encodeCheckpoint(handover.checkpoint), ...handover.next);
}

/** A key that nobody can sign for passes, since a network may once have seated one. No vote by it verifies. */
export function checkCommittee(keys: readonly Hash[]): void {
  check(keys.length === COMMITTEE_SIZE, `a committee must have ${COMMITTEE_SIZE} keys`);
  check(new Set([ZERO_HASH, ...keys]).size === COMMITTEE_SIZE + 1, "a committee has a repeated or empty key");
}

export function commitMessage({ header, term, attempt }: Omit<Checkpoint, "votes">): Uint8Array {
  return join(
    utf8ToBytes("keelstone/commit1"),
    header.network,
    integer(header.epoch, 4),
    integer(term, 8),
    integer(attempt, 8),
    headerHash(header),
  );
}

export function checkVotes(checkpoint: Checkpoint, committee: readonly Hash[]): void {
  const { header, votes } = checkpoint;
  check(votes.length >= QUORUM, `round ${header.round} has ${votes.length} votes, and needs ${QUORUM}`);
  const message = commitMessage(checkpoint);
  let before = -1;
  for (const { seat, signature } of votes) {
    const key = committee[seat];
    check(key && seat > before, `round ${header.round} has votes from unknown, repeated or unordered seats`);
    check(verifySignature(key, message, join(signature)), `certifier ${seat} did not sign round ${header.round}`);
    before = seat;
  }
}

export function cutHash(cut: readonly ShardCut[]): Hash {
  const fields = cut.flatMap((c) => [
    integer(c.shard, 2),
    integer(c.first, 1),
    integer(c.last, 1),
    integer(c.term, 8),
    integer(c.index, 8),
  ]);
  return hashIn(Domain.cut, integer(cut.length, 2), ...fields);
}
