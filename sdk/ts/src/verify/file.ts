import { fromHex, type Hash, parseHash, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { type Fields, type Json, list, parseFile } from "./json.js";
import { encodeSpend, isDead, parseSpend, type Spend, spendVersion, stateId, verifySpend } from "./spend.js";
import { ANY_AGE, type Consistency, type Freshness, type State, type StateProof, type Verifier } from "./verifier.js";

/** What JSON.stringify turns into a file for `keelstone verify`. It makes no claim of its own. */
export interface ProofFile {
  readonly version: 1;
  readonly kind: "state" | "consistency";
  readonly handovers?: readonly string[];
  readonly history_path?: readonly string[];
  readonly state_id?: string;
  readonly checkpoint?: string;
  readonly spend?: string;
  /** In place of `spend`, for one of the second version. */
  readonly spend_v2?: string;
  readonly proof: string;
}

/** The request that a proof answered, if the file holds it. Its payload may differ from the one bound. */
interface Requested {
  readonly spend?: Spend;
  /** The state was unspent in the spend's last round or later, so that signature can never be certified. */
  readonly dead?: boolean;
}

const SPEND_KEYS = { 1: "spend", 2: "spend_v2" } as const;

export type Finding = (State & Requested) | Consistency;

/** Packs any result that carries a proof. */
export function toProofFile(proven: (StateProof & Requested) | Consistency): ProofFile {
  const { handovers, historyPath } = proven.kind === "state" ? proven.asOf : proven.to;
  const head = {
    version: 1,
    kind: proven.kind,
    ...(handovers.length > 0 && { handovers: handovers.map(toHex) }),
    ...(historyPath.length > 0 && { history_path: historyPath }),
  } as const;
  if (proven.kind === "consistency") return { ...head, proof: toHex(proven.proof) };
  return {
    ...head,
    state_id: proven.stateId,
    checkpoint: toHex(proven.asOf.checkpoint),
    ...(proven.spend && { [SPEND_KEYS[spendVersion(proven.spend)]]: toHex(encodeSpend(proven.spend)) }),
    proof: toHex(proven.proof),
  };
}

/**
 * Checks a proof file offline, and returns what it proves. The caller checks that this is what it asked. A file with no
 * fault but that too many of its signers have retired throws NeedsRefreshError.
 */
export function verifyProofFile(verifier: Verifier, file: Json, freshness: Freshness = {}): Finding {
  const { claim, historyPath } = claimOf(verifier, file);
  if (claim.kind === "consistency") return { ...claim, to: verifier.trusted(claim.to, historyPath) };
  const asOf = verifier.trusted(claim.asOf, historyPath);
  if (claim.outcome === "unspent") asOf.requireFresh(freshness);
  return { ...claim, asOf };
}

/** What a file would show if retired keys could be trusted. That is no proof: it is the question for a refresh to ask. */
export function claimOf(verifier: Verifier, file: Json): { claim: Finding; historyPath: Hash[] } {
  const f = parseFile(file, "the proof file");
  const historyPath = list(f.history_path, "history_path").map((hash) => parseHash(hash, "a history path's hash"));
  return { claim: readClaim(verifier, f), historyPath };
}

function readClaim(verifier: Verifier, f: Fields): Finding {
  check(f.kind === "state" || f.kind === "consistency", 'the proof file\'s kind must be "state" or "consistency"');
  verifier.learnAll(list(f.handovers, "handovers").map((handover) => fromHex(handover, "a handover")));
  const proof = fromHex(f.proof, "the proof");
  if (f.kind === "consistency") {
    check(
      (f.state_id ?? f.checkpoint ?? f.spend ?? f.spend_v2 ?? null) === null,
      "a consistency file has a state file's keys",
    );
    return verifier.claimedConsistency(proof);
  }
  const round = verifier.claimedCheckpoint(fromHex(f.checkpoint, "the checkpoint"));
  const state = round.state(parseHash(f.state_id, "the state ID"), proof, ANY_AGE);
  const [key, another] = Object.values(SPEND_KEYS).filter((name) => (f[name] ?? null) !== null);
  if (!key) return state;
  const spend = parseSpend(fromHex(f[key], "the spend"));
  check(!another && key === SPEND_KEYS[spendVersion(spend)], "the file must have one spend, under its version's key");
  check(stateId(spend.owner, spend.source) === state.stateId, "the file's spend is of another state");
  check(verifySpend(verifier.network.id, spend), "the file's spend is not signed by its owner for this network");
  return { ...state, spend, ...(isDead(spend, state) && { dead: true }) };
}
