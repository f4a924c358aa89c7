// The compact form, in which many states share one checkpoint, and no hash is sent that the reader can work out.
// The reader rebuilds ordinary state proofs and verifies those, so the sharing adds nothing that has to be trusted.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { Domain, HASH_BYTES, type Hash, hashIn, integer, join, Reader } from "./bytes.js";
import { encodeCheckpoint, encodeHandover, readCheckpoint, readHandover } from "./checkpoint.js";
import { check } from "./errors.js";
import { MAX_FILE_BYTES } from "./json.js";
import { goesRight, readBucket } from "./state.js";
import {
  ANY_AGE,
  type CertifiedRound,
  type Freshness,
  type State,
  type StateProof,
  type Verifier,
} from "./verifier.js";

export const MAX_BUNDLE_STATES = 64;
const MAGIC = utf8ToBytes("KSB");
const VERSION = 1;

/** Several states, verified at one round. */
export interface Bundle {
  readonly kind: "bundle";
  readonly asOf: CertifiedRound;
  readonly states: readonly State[];
}

/** A bundle's parts in their ordinary binary forms. Nothing in it has been verified. */
export interface Unpacked {
  readonly handovers: readonly Uint8Array[];
  readonly checkpoint: Uint8Array;
  readonly states: readonly { readonly stateId: Hash; readonly proof: Uint8Array }[];
}

/** Tells a bundle from a proof file in JSON. */
export function isBundle(bytes: Uint8Array): boolean {
  return MAGIC.every((byte, i) => bytes[i] === byte);
}

export function checkBundleSize(states: number): void {
  check(states >= 1 && states <= MAX_BUNDLE_STATES, `a bundle holds 1 to ${MAX_BUNDLE_STATES} states, not ${states}`);
}

/** Packs proofs from one round. `fromEpoch` leaves out the handovers that lead to an epoch which the reader knows. */
export function encodeBundle(
  { states }: { readonly states: readonly StateProof[] },
  { fromEpoch = 0 } = {},
): Uint8Array {
  checkBundleSize(states.length);
  const asOf = states[0]?.asOf;
  check(asOf && states.every((s) => s.asOf.hash === asOf.hash), "a bundle's proofs must all be from one round");
  const handovers = asOf.handovers.slice(fromEpoch, asOf.header.epoch);
  return join(
    MAGIC,
    integer(VERSION, 1),
    integer(handovers.length, 2),
    ...handovers,
    asOf.checkpoint,
    integer(states.length, 1),
    ...states.flatMap((s) => [s.stateId, integer(s.path.length, 1), s.proof.subarray(2 + s.path.length * HASH_BYTES)]),
    ...siblingsBelow(states, 0),
  );
}

/** Groups states by round, and then by ID, as neighbours share the most hashes. */
export function intoBundles(states: readonly State[]): Bundle[] {
  const order = (a: State, b: State) => a.asOf.header.round - b.asOf.header.round || (a.stateId < b.stateId ? -1 : 1);
  const bundles: (Bundle & { states: State[] })[] = [];
  for (const state of [...states].sort(order)) {
    const last = bundles.at(-1);
    if (last?.asOf.hash === state.asOf.hash && last.states.length < MAX_BUNDLE_STATES) last.states.push(state);
    else bundles.push({ kind: "bundle", asOf: state.asOf, states: [state] });
  }
  return bundles;
}

/** Parts the paths through a node into those that go left and right. */
function branch<T extends { readonly stateId: Hash }>(paths: readonly T[], depth: number): [T[], T[]] {
  return [paths.filter((p) => !goesRight(p.stateId, depth)), paths.filter((p) => goesRight(p.stateId, depth))];
}

/** From left to right, the hash of each subtree that hangs off the paths below a node, and that none of them enters. */
function siblingsBelow(states: readonly StateProof[], depth: number): Hash[] {
  const step = states[0]?.path[depth];
  if (!step) return [];
  return branch(states, depth).flatMap((side) => (side.length > 0 ? siblingsBelow(side, depth + 1) : [step.sibling]));
}

/** A state whose siblings are still being read. */
interface Path {
  readonly stateId: Hash;
  readonly depth: number;
  readonly bucketHash: Hash;
  readonly bucketBytes: Uint8Array;
  readonly siblings: Hash[];
}

function readPath(r: Reader): Path {
  const stateId = r.hash();
  const depth = r.number(1);
  const [bucket, bucketBytes] = r.withBytes(() => readBucket(r, stateId));
  return { stateId, depth, bucketHash: bucket.hash, bucketBytes, siblings: [] };
}

/** Reverses siblingsBelow. It fills in every path's siblings below a node, and returns the node's hash. */
function fillSiblings(r: Reader, paths: readonly Path[], depth: number): Hash {
  if (paths.length === 0) return r.hash();
  const bucket = paths.find((p) => p.depth === depth)?.bucketHash;
  if (bucket) {
    const agree = paths.every((p) => p.depth === depth && p.bucketHash === bucket);
    check(agree, "the bundle's states disagree about a bucket");
    return bucket;
  }
  const [lefts, rights] = branch(paths, depth);
  const left = fillSiblings(r, lefts, depth + 1);
  const right = fillSiblings(r, rights, depth + 1);
  for (const p of lefts) p.siblings.unshift(right);
  for (const p of rights) p.siblings.unshift(left);
  return hashIn(Domain.node, left, right);
}

export function unpackBundle(bytes: Uint8Array): Unpacked {
  check(isBundle(bytes), 'the bundle does not start with "KSB"');
  check(bytes.length <= MAX_FILE_BYTES, "the bundle is over 8 MiB");
  return Reader.whole(bytes.subarray(MAGIC.length), "bundle", (r) => {
    r.version();
    const handovers = r.list(r.number(2), () => encodeHandover(readHandover(r)));
    const checkpoint = encodeCheckpoint(readCheckpoint(r));
    const count = r.number(1);
    checkBundleSize(count);
    const paths = r.list(count, () => readPath(r));
    fillSiblings(r, paths, 0);
    const states = paths.map(({ stateId, depth, siblings, bucketBytes }) => ({
      stateId,
      proof: join(Uint8Array.of(1, depth), ...siblings, bucketBytes),
    }));
    return { handovers, checkpoint, states };
  });
}

/** Verifies each state's proof against a round whose votes have been checked. */
export function openBundle(asOf: CertifiedRound, { states }: Unpacked, freshness: Freshness): Bundle {
  return { kind: "bundle", asOf, states: states.map((s) => asOf.state(s.stateId, s.proof, freshness)) };
}

/** What a bundle would show if retired keys could be trusted. That is no proof: it is the question for a refresh to ask. */
export function bundleClaims(verifier: Verifier, bytes: Uint8Array): Bundle {
  const unpacked = unpackBundle(bytes);
  verifier.learnAll(unpacked.handovers);
  return openBundle(verifier.claimedCheckpoint(unpacked.checkpoint), unpacked, ANY_AGE);
}

/**
 * Checks a bundle offline, and returns what it proves. The caller checks that these are the states wanted. A bundle with
 * no fault but that too many of its signers have retired throws NeedsRefreshError.
 */
export function verifyBundle(verifier: Verifier, bytes: Uint8Array, freshness: Freshness = {}): Bundle {
  const bundle = bundleClaims(verifier, bytes);
  verifier.trusted(bundle.asOf);
  if (bundle.states.some((s) => s.outcome === "unspent")) bundle.asOf.requireFresh(freshness);
  return bundle;
}
