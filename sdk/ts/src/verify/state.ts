import { Domain, type Hash, hashIn, integer, parseHash, Reader, ZERO_HASH } from "./bytes.js";
import { check } from "./errors.js";

const MIN_DEPTH = 8;
/** A bucket's capacity, by the ID's first byte mod 4. */
const CAPACITIES = [48, 57, 68, 81];

export interface Leaf {
  readonly stateId: Hash;
  readonly payload: Hash;
  readonly round: number;
}

/** One level of the way from the root to a bucket. */
export interface PathStep {
  readonly hash: Hash;
  readonly turn: "left" | "right";
  readonly sibling: Hash;
}

/** The bucket in which a state's path ends. */
export interface Bucket {
  readonly hash: Hash;
  readonly capacity: number;
  /** The last two bytes of each leaf's ID, oldest leaf first. */
  readonly tags: readonly number[];
  /** The leaves that share the state's tag, by position. */
  readonly shown: ReadonlyMap<number, Leaf>;
}

/** What a state proof shows. */
export interface OpenedState {
  /** The state's own leaf, if it is spent. */
  readonly leaf: Leaf | undefined;
  /** From the root down. */
  readonly path: readonly PathStep[];
  readonly bucket: Bucket;
}

/** Checks a state proof against a root that the caller already trusts. */
export function openState(root: Hash, rootRound: number, stateId: Hash, proof: Uint8Array): OpenedState {
  const id = parseHash(stateId, "the state ID");
  const { siblings, bucket } = Reader.whole(proof, "state proof", (r) => {
    r.version();
    const depth = r.number(1);
    check(depth >= MIN_DEPTH, "the state proof ends above every bucket");
    return { siblings: r.list(depth, () => r.hash()), bucket: readBucket(r, id) };
  });
  const shown = [...bucket.shown.values()];
  checkShown(shown, id, siblings.length, rootRound);

  const path: PathStep[] = [];
  const top = siblings.reduceRight((below, sibling, depth) => {
    const right = goesRight(id, depth);
    const hash = right ? hashIn(Domain.node, sibling, below) : hashIn(Domain.node, below, sibling);
    path.unshift({ hash, sibling, turn: right ? "right" : "left" });
    return hash;
  }, bucket.hash);
  check(top === parseHash(root, "the root"), "the state proof does not lead to its round's root");
  return { leaf: shown.find((leaf) => leaf.stateId === id), path, bucket };
}

/** Whether a state's path turns right at a depth. */
export function goesRight(id: Hash, depth: number): boolean {
  return ((Number.parseInt(id.charAt(depth >> 2), 16) << (depth & 3)) & 8) !== 0;
}

/** The tags alone decide where the opening starts and which leaves it shows. */
export function readBucket(r: Reader, id: Hash): Bucket {
  const capacity = CAPACITIES[Number.parseInt(id.slice(0, 2), 16) % CAPACITIES.length] ?? 0;
  const count = r.number(1);
  check(count <= capacity, "the state proof's bucket is over its capacity");
  const tags = r.list(count, () => r.number(2));
  const tag = tagOf(id);
  const start = tags.includes(tag) ? tags.indexOf(tag) : count;

  const shown = new Map<number, Leaf>();
  let chain = start === 0 ? ZERO_HASH : r.hash();
  for (let position = start; position < count; position++) {
    let leafHash: Hash;
    if (tags[position] === tag) {
      const leaf = { stateId: r.hash(), payload: r.hash(), round: r.number(8) };
      shown.set(position, leaf);
      leafHash = hashIn(Domain.leaf, leaf.stateId, leaf.payload, integer(leaf.round, 8));
    } else {
      leafHash = r.hash();
    }
    chain = hashIn(Domain.chain, chain, leafHash);
  }
  const hash = hashIn(Domain.bucket, integer(count, 1), ...tags.map((t) => integer(t, 2)), chain);
  return { hash, capacity, tags, shown };
}

function checkShown(shown: Leaf[], id: Hash, depth: number, rootRound: number): void {
  const prefix = (of: Hash) => BigInt(`0x${of}`) >> BigInt(256 - depth);
  let before: Leaf | undefined;
  for (const leaf of shown) {
    check(tagOf(leaf.stateId) === tagOf(id), "the state proof shows a leaf under another's tag");
    check(prefix(leaf.stateId) === prefix(id), "the state proof shows a leaf that is off its path");
    check(leaf.round <= rootRound, "the state proof shows a leaf from after its round");
    check(
      !before || before.round < leaf.round || (before.round === leaf.round && before.stateId < leaf.stateId),
      "the state proof shows leaves out of order",
    );
    before = leaf;
  }
  check(new Set(shown.map((leaf) => leaf.stateId)).size === shown.length, "the state proof shows one state twice");
}

function tagOf(id: Hash): number {
  return Number.parseInt(id.slice(-4), 16);
}
