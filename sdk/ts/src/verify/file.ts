import { fromHex, parseHash, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { type Json, list, parseFile } from "./json.js";
import { encodeSpend, parseSpend, type Spend, stateId, verifySpend } from "./spend.js";
import type { Consistency, Freshness, State, StateProof, Verifier } from "./verifier.js";

/** What JSON.stringify turns into a file for `keelstone verify`. It makes no claim of its own. */
export interface ProofFile {
  readonly version: 1;
  readonly kind: "state" | "consistency";
  readonly handovers?: readonly string[];
  readonly state_id?: string;
  readonly checkpoint?: string;
  readonly spend?: string;
  readonly proof: string;
}

/** The request that a proof answered, if the file holds it. Its payload may differ from the one bound. */
interface Requested {
  readonly spend?: Spend;
}

export type Finding = (State & Requested) | Consistency;

/** Packs any result that carries a proof. */
export function toProofFile(proven: (StateProof & Requested) | Consistency): ProofFile {
  const handovers = (proven.kind === "state" ? proven.asOf : proven.to).handovers.map(toHex);
  const head = { version: 1, kind: proven.kind, ...(handovers.length > 0 && { handovers }) } as const;
  if (proven.kind === "consistency") return { ...head, proof: toHex(proven.proof) };
  return {
    ...head,
    state_id: proven.stateId,
    checkpoint: toHex(proven.asOf.checkpoint),
    ...(proven.spend && { spend: toHex(encodeSpend(proven.spend)) }),
    proof: toHex(proven.proof),
  };
}

/** Checks a proof file offline, and returns what it proves. The caller checks that this is what it asked. */
export function verifyProofFile(verifier: Verifier, file: Json, freshness: Freshness = {}): Finding {
  const f = parseFile(file, "the proof file");
  check(f.kind === "state" || f.kind === "consistency", 'the proof file\'s kind must be "state" or "consistency"');
  for (const handover of list(f.handovers, "handovers")) verifier.learn(fromHex(handover, "a handover"));
  const proof = fromHex(f.proof, "the proof");
  if (f.kind === "consistency") {
    check((f.state_id ?? f.checkpoint ?? f.spend ?? null) === null, "a consistency file has a state file's keys");
    return verifier.consistency(proof);
  }
  const round = verifier.checkpoint(fromHex(f.checkpoint, "the checkpoint"));
  const state = round.state(parseHash(f.state_id, "the state ID"), proof, freshness);
  if ((f.spend ?? null) === null) return state;
  const spend = parseSpend(fromHex(f.spend, "the spend"));
  check(stateId(spend.owner, spend.source) === state.stateId, "the file's spend is of another state");
  check(verifySpend(verifier.network.id, spend), "the file's spend is not signed by its owner for this network");
  return { ...state, spend };
}
