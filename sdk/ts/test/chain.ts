// Rounds of the vectors' network, made with its committee's keys, as Go's chaintest makes them.

import assert from "node:assert/strict";
import { ed25519 } from "@noble/curves/ed25519.js";
import { Domain, fromHex, type Hash, hashIn, hashOf, integer, join, toHex, ZERO_HASH } from "../src/verify/bytes.js";
import {
  type Checkpoint,
  commitMessage,
  encodeCheckpoint,
  encodeHandover,
  encodeHeader,
  type Header,
  headerHash,
} from "../src/verify/checkpoint.js";
import { confirmMessage } from "../src/verify/confirmation.js";
import { goesRight, type Leaf } from "../src/verify/state.js";
import { network } from "./vectors.js";

const FIVE_SEATS = [0, 1, 2, 3, 4];

/** The committee of this name. The vectors' network starts with "vectors", and hands over to "successors". */
export class Committee {
  readonly #secrets: Uint8Array[];

  /** `lastSeat` names the committee from which the last seat's key is taken. */
  constructor(name: string, lastSeat = name) {
    const secret = (seat: number) => fromHex(hashOf(`certifier ${seat < 6 ? name : lastSeat} ${seat}\n`));
    this.#secrets = Array.from({ length: 7 }, (_, seat) => secret(seat));
  }

  get keys(): Hash[] {
    return this.#secrets.map((secret) => toHex(ed25519.getPublicKey(secret)));
  }

  sign(seat: number, message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#secrets[seat] as Uint8Array);
  }
}

interface Round {
  readonly header: Header;
  readonly leaves: readonly Leaf[];
  readonly committee: Committee;
  readonly next?: Committee;
  /** Made when first asked for. */
  signed?: Checkpoint;
}

export class Chain {
  #rounds: Round[] = [{ header: network.genesis, leaves: [], committee: new Committee("vectors") }];

  #lostMs = 0;

  /** The newest round's number. */
  get newest(): number {
    return this.#rounds.length - 1;
  }

  /** The committee that signs the next round. */
  get committee(): Committee {
    const { next, committee } = this.#at(this.newest);
    return next ?? committee;
  }

  get handovers(): Uint8Array[] {
    return this.#rounds.flatMap(({ header, next }) =>
      next ? [encodeHandover({ checkpoint: this.#signed(header.round), next: next.keys })] : [],
    );
  }

  /** Certifies rounds that change nothing, up to this one. */
  idleUntil(round: number): this {
    while (this.newest < round) this.#add([]);
    return this;
  }

  /** Certifies a round that binds a state. */
  bind(stateId: Hash, payload: Hash): this {
    return this.#add([{ stateId, payload, round: this.newest + 1 }]);
  }

  handOver(next: Committee): this {
    return this.#add([], next);
  }

  /** Makes the next round this much later, as a stop does. */
  stopFor(ms: number): this {
    this.#lostMs += ms;
    return this;
  }

  /** A copy that has gone back to this round, and goes on apart. */
  backTo(round: number): Chain {
    const copy = new Chain();
    copy.#rounds = this.#rounds.slice(0, round + 1);
    return copy;
  }

  checkpoint(round = this.newest): Uint8Array {
    return encodeCheckpoint(this.#signed(round));
  }

  leaf(stateId: Hash, round = this.newest): Leaf | undefined {
    return this.#at(round).leaves.find((leaf) => leaf.stateId === stateId);
  }

  proof(stateId: Hash, round = this.newest): Uint8Array {
    let { leaves } = this.#at(round);
    const siblings = Array.from({ length: BUCKET_DEPTH }, (_, depth) => {
      const [near, far] = part(leaves, depth, goesRight(stateId, depth));
      leaves = near;
      return subtree(far, depth + 1);
    });
    const [leaf] = leaves;
    assert(!leaf || leaf.stateId === stateId, "two states share a bucket");
    const bucket = leaf ? [integer(1, 1), stateId.slice(-4), stateId, leaf.payload, integer(leaf.round, 8)] : ["00"];
    return join(Uint8Array.of(1, BUCKET_DEPTH), ...siblings, ...bucket);
  }

  /** Five seats' statements that name this round, for these nonces, and each nonce's path. */
  confirm(nonces: readonly Uint8Array[], round = this.newest): { confirmation: Uint8Array; paths: Uint8Array[] } {
    // A tree that leans all the way to one side is as good as any.
    const paths: Hash[][] = [];
    let root: Hash | undefined;
    for (const leaf of nonces.map((nonce) => hashIn(Domain.nonceLeaf, nonce))) {
      for (const path of paths) path.push(leaf);
      paths.push(root ? [root] : []);
      root = root ? hashIn(Domain.nonceNode, ...[root, leaf].sort()) : leaf;
    }
    assert(root);
    const { header, committee, next } = this.#at(round);
    const epoch = header.epoch + (next ? 1 : 0);
    const message = confirmMessage(network.id, epoch, root, BigInt(round));
    const statements = FIVE_SEATS.flatMap((seat) => [
      integer(seat, 1),
      integer(round, 8),
      (next ?? committee).sign(seat, message),
    ]);
    return {
      confirmation: join(integer(1, 1), integer(epoch, 4), root, ...statements),
      paths: paths.map((path) => join(integer(path.length, 1), ...path)),
    };
  }

  /** The way from one round up to a later one's history. */
  path(from: number, to: number): Hash[] {
    return from === to ? [] : auditPath(from, this.#history(to));
  }

  consistency(from: number, to: number): Uint8Array {
    const path = this.path(from, to);
    return join(encodeHeader(this.#at(from).header), this.checkpoint(to), integer(path.length, 1), ...path);
  }

  #add(added: Leaf[], next?: Committee): this {
    const parent = this.#at(this.newest);
    const leaves = [...parent.leaves, ...added];
    const header = {
      ...parent.header,
      epoch: parent.header.epoch + (parent.next ? 1 : 0),
      round: this.newest + 1,
      time: parent.header.time + 1000 + this.#lostMs,
      previous: headerHash(parent.header),
      root: subtree(leaves, 0),
      leaves: leaves.length,
      history: historyHash(this.#history(this.newest + 1)),
      nextCommittee: next ? hashIn(Domain.committee, ...next.keys) : ZERO_HASH,
    };
    this.#rounds.push({ header, leaves, committee: this.committee, next });
    this.#lostMs = 0;
    return this;
  }

  #history(rounds: number): Hash[] {
    return this.#rounds.slice(0, rounds).map(({ header }) => hashIn(Domain.historyLeaf, headerHash(header)));
  }

  #signed(number: number): Checkpoint {
    const round = this.#at(number);
    const { header, committee } = round;
    if (number === 0) return { header, term: 0n, attempt: 0n, votes: [] };
    const ballot = { header, term: 2n, attempt: 1n };
    const vote = (seat: number) => ({ seat, signature: toHex(committee.sign(seat, commitMessage(ballot))) });
    round.signed ??= { ...ballot, votes: FIVE_SEATS.map(vote) };
    return round.signed;
  }

  #at(round: number): Round {
    return this.#rounds[round] ?? assert.fail(`round ${round} is not certified`);
  }
}

const BUCKET_DEPTH = 8;
const emptySubtrees: Hash[] = [];

/** The leaves that turn this way at a depth, and the others. */
function part(leaves: readonly Leaf[], depth: number, right: boolean): [Leaf[], Leaf[]] {
  const turning = (way: boolean) => leaves.filter((leaf) => goesRight(leaf.stateId, depth) === way);
  return [turning(right), turning(!right)];
}

function subtree(leaves: readonly Leaf[], depth: number): Hash {
  const known = leaves.length === 0 && emptySubtrees[depth];
  if (known) return known;
  const hash =
    depth === BUCKET_DEPTH
      ? bucketHash(leaves)
      : hashIn(Domain.node, ...part(leaves, depth, false).map((side) => subtree(side, depth + 1)));
  if (leaves.length === 0) emptySubtrees[depth] = hash;
  return hash;
}

function bucketHash([leaf, another]: readonly Leaf[]): Hash {
  assert(!another, "two states share a bucket");
  if (!leaf) return hashIn(Domain.bucket, "00", ZERO_HASH);
  const leafHash = hashIn(Domain.leaf, leaf.stateId, leaf.payload, integer(leaf.round, 8));
  return hashIn(Domain.bucket, "01", leaf.stateId.slice(-4), hashIn(Domain.chain, ZERO_HASH, leafHash));
}

/** RFC 6962 splits a tree at the largest power of two below its size. */
function halves(entries: Hash[]): [Hash[], Hash[]] {
  const at = 2 ** Math.floor(Math.log2(entries.length - 1));
  return [entries.slice(0, at), entries.slice(at)];
}

function historyHash(entries: Hash[]): Hash {
  return entries.length === 1 ? (entries[0] as Hash) : hashIn(Domain.historyNode, ...halves(entries).map(historyHash));
}

function auditPath(index: number, entries: Hash[]): Hash[] {
  if (entries.length === 1) return [];
  const [left, right] = halves(entries);
  if (index < left.length) return [...auditPath(index, left), historyHash(right)];
  return [...auditPath(index - left.length, right), historyHash(left)];
}
