import { type Bundle, bundleClaims } from "../verify/bundle.js";
import { SITTING_SIGNERS } from "../verify/checkpoint.js";
import { check } from "../verify/errors.js";
import { claimOf, type ProofFile, toProofFile, verifyProofFile } from "../verify/file.js";
import type { Json } from "../verify/json.js";
import { type CertifiedRound, type State, Verifier } from "../verify/verifier.js";
import type { LookupOptions } from "./options.js";
import { AnswerDiffersError, UnavailableError } from "./result.js";
import type { Rounds } from "./rounds.js";

export type RefreshOptions = Omit<LookupOptions, "minRound">;

/**
 * Proves a file's answer again. A state gets the vote of every certifier that is up: it is asked for as a bundle, as
 * only a bundle waits for a round's late votes. A consistency proof keeps its rounds, and gains a history path.
 */
export async function refresh(
  rounds: Rounds,
  verifier: Verifier,
  file: Json,
  options: RefreshOptions,
): Promise<ProofFile> {
  // A verifier of its own, so that a stranger's file teaches the client nothing.
  const own = new Verifier(verifier.network);
  const { claim, historyPath } = claimOf(own, file);
  await rounds.round(undefined, options); // which learns every handover
  if (claim.kind === "consistency") {
    const now = await rounds.consistency(claim.from.round, claim.to.header.round, options);
    if (now.to.hash !== claim.to.hash)
      throw new AnswerDiffersError(`the network has another round ${now.to.header.round}`);
    // Otherwise it would lose its history path.
    if (verifier.epoch < own.epoch)
      throw new UnavailableError("the gateway has not reached the file's last handover; try another");
    return toProofFile(now);
  }
  const [now] = (await proveAgain(rounds, verifier, { kind: "bundle", asOf: claim.asOf, states: [claim] }, options))
    .states;
  check(now, "the bundle is empty");
  if (claim.outcome === "spent" && historyPath.length > 0) {
    try {
      return toProofFile(verifyProofFile(verifier.copy(), file)); // that outlasts any votes
    } catch {
      // Its path is false, so the new proof stands.
    }
  }
  return toProofFile({ ...now, ...(claim.spend && { spend: claim.spend }) });
}

/** Proves a bundle's states again. Each must have the same answer as before. */
export async function refreshBundle(
  rounds: Rounds,
  verifier: Verifier,
  bytes: Uint8Array,
  options: RefreshOptions,
): Promise<Bundle> {
  await rounds.round(undefined, options); // which learns every handover, since the bundle may have left some out
  return proveAgain(rounds, verifier, bundleClaims(verifier.copy(), bytes), options);
}

/** Spent states keep their old proofs if those would outlast the new. */
async function proveAgain(rounds: Rounds, verifier: Verifier, old: Bundle, options: RefreshOptions): Promise<Bundle> {
  const claims = old.states;
  // An earlier round cannot contradict the claims, and may be an earlier committee's.
  const minRound = old.asOf.header.round;
  const ids = claims.map((claim) => claim.stateId);
  const bundle = await rounds.proveToLast(ids, { ...options, minRound });
  for (const [i, now] of bundle.states.entries()) requireSameAnswer(claims[i], now);
  // A mirror has no late votes, and a gateway none of a certifier that is down.
  const toBeat = Math.max(verifier.countSitting(bundle.asOf), SITTING_SIGNERS);
  return claims.every((claim) => claim.outcome === "spent") && sitting(verifier, old.asOf) > toBeat ? old : bundle;
}

function sitting(verifier: Verifier, claimed: CertifiedRound): number {
  try {
    return verifier.countSitting(verifier.claimedCheckpoint(claimed.checkpoint));
  } catch {
    return 0; // it came with a handover that the network did not make
  }
}

function requireSameAnswer(was: State | undefined, now: State): void {
  if (was && sameAnswer(was, now)) return;
  throw new AnswerDiffersError(
    now.outcome === "spent"
      ? `state ${now.stateId} was bound to ${now.payload} in round ${now.round}`
      : `state ${now.stateId} is unspent as of round ${now.asOf.header.round}`,
  );
}

function sameAnswer(was: State, now: State): boolean {
  if (was.outcome === "unspent") return now.outcome === "unspent";
  return now.outcome === "spent" && now.payload === was.payload && now.round === was.round;
}
