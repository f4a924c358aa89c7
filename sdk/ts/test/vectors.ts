import { readFileSync } from "node:fs";
import { fromHex, parseNetwork, Verifier } from "../src/index.js";

/** The union of the fields of every file in test/vectors. */
export interface Vector {
  name: string;
  valid: boolean;
  needs_refresh?: boolean;
  online: boolean;
  spend: string;
  private_seed?: string;
  state_id: string;
  message: string;
  last_round?: number;
  ordinary_signature?: string;
  dead?: boolean;
  bundle: string;
  states: object[];
  root: string;
  root_round: number;
  proof: string;
  handovers?: string[];
  checkpoint: string;
  header: object;
  header_hash: string;
  file: Record<string, unknown>;
  answer: object;
  state?: object;
  consistency?: object;
  error?: "stale" | "unknown_epoch";
  nonce: string;
  nonce_path: string;
  confirmation: string;
}

export const read = (name: string) =>
  readFileSync(new URL(`../../../test/vectors/${name}.json`, import.meta.url), "utf8");
export const vectors = (name: string): Vector[] => JSON.parse(read(name));
export const network = parseNetwork(read("network"));

export function vector(file: string, name: string): Vector {
  const found = vectors(file).find((v) => v.name === name);
  if (!found) throw new Error(`${file}.json has no case "${name}"`);
  return found;
}

export function verifierFor(v: Pick<Vector, "handovers">): Verifier {
  const verifier = new Verifier(network);
  for (const handover of v.handovers ?? []) verifier.learn(fromHex(handover));
  return verifier;
}

export function verifyConfirmation(v: Vector): void {
  const verifier = verifierFor(v);
  const round = verifier.claimedCheckpoint(fromHex(v.checkpoint));
  verifier.confirmation(fromHex(v.confirmation)).requireCovers(round, fromHex(v.nonce), fromHex(v.nonce_path));
}
