// What a visitor can ask, how the address bar writes it, and how it is answered.

import {
  BadAnswerError,
  type Bundle,
  type CertifiedRound,
  type Client,
  type Finding,
  ForkError,
  InvalidError,
  isBundle,
  MAX_FILE_BYTES,
  NeedsRefreshError,
  parseHash,
  statesNamedIn,
  UnavailableError,
  verifyBundle,
  verifyProofFile,
} from "@keelstone/sdk";
import type { Condition } from "./condition.js";
import { count, sentence } from "./format.js";

const TIMEOUT_MS = 6000;
/** More files than this are refused together, as each is read whole and drawn. */
const MAX_FILES = 20;

/** The text of the page's fields. At most one of `state` and `round` is asked at a time. */
export interface Question {
  readonly state: string;
  readonly round: string;
  /** A second round, to compare the first with. */
  readonly other: string;
}

export const NOTHING: Question = { state: "", round: "", other: "" };

interface Failure {
  kind: "failed";
  title: string;
  detail: string;
  /** A round that the gateway did not give. It may not be certified yet. */
  missingRound?: number;
}

export type Verdict =
  | Failure
  | { kind: "outdated"; title: string; detail: string; stateIds: readonly string[] }
  | { kind: "found"; finding: Finding | Bundle; fileName?: string }
  | { kind: "round"; round: CertifiedRound };

/** The part of the address that asks this: #STATE_ID, #round/N or #round/N/M. */
export function linkTo(question: Partial<Question>): string {
  const { state = "", round = "", other = "" } = question;
  const parts = round || other ? ["round", round, ...(other ? [other] : [])] : [state];
  return `#${parts.map((part) => encodeURIComponent(part.trim())).join("/")}`;
}

export function readLink(hash: string): Question {
  const text = decode(hash.slice(1));
  const [kind, round = "", ...other] = text.split("/");
  return kind === "round" ? { ...NOTHING, round, other: other.join("/") } : { ...NOTHING, state: text };
}

function decode(text: string): string {
  try {
    return decodeURIComponent(text);
  } catch {
    return text; // it is then refused as a state ID or a round
  }
}

export function answer(
  client: Client,
  { state, round, other }: Question,
  condition: () => Condition,
): Promise<Verdict> {
  return round || other ? openRounds(client, [round, other]) : lookUp(client, state, condition);
}

const EXCUSES: Partial<Record<Condition, string>> = {
  paused: "rounds are paused",
  uninformed: "there is no news of rounds",
};

async function lookUp(client: Client, text: string, condition: () => Condition): Promise<Verdict> {
  try {
    // The page shows an answer's age, so it takes an old one while rounds are paused.
    const options = { timeoutMs: TIMEOUT_MS, maxAgeMs: Number.POSITIVE_INFINITY };
    return { kind: "found", finding: await client.lookup(parseHash(text.trim(), "a state ID"), options) };
  } catch (error) {
    if (error instanceof InvalidError) return failure("That is not a state ID", error);
    const refusal = error instanceof UnavailableError ? error.refusal : undefined;
    if (refusal === "unauthorized") {
      const detail =
        "That says nothing of whether it is spent. This page sends no token, so run keelstone lookup with --token.";
      return { kind: "failed", title: "This state's proof needs an access token", detail };
    }
    // A gateway refuses lookups some seconds before it calls rounds paused.
    const excuse = EXCUSES[condition()] ?? (refusal === "no quorum" && "too few nodes answer");
    if (!excuse || error instanceof BadAnswerError || error instanceof ForkError)
      return failure("The gateway gave no proof", error);
    const detail = "That says nothing of whether it is spent. Ask again once rounds have resumed.";
    return { kind: "failed", title: `This state has no proof while ${excuse}`, detail };
  }
}

/** Shows one round, or proves that the later of two descends from the earlier. */
async function openRounds(client: Client, texts: string[]): Promise<Verdict> {
  const [from, to] = texts
    .filter((text) => text.trim() !== "")
    .map(parseRound)
    .sort((a, b) => a - b);
  if (from === undefined || Number.isNaN(from) || Number.isNaN(to)) {
    return { kind: "failed", title: "That is not a round", detail: "A round is a whole number, from 0." };
  }
  const options = { timeoutMs: TIMEOUT_MS };
  try {
    if (to === undefined || to === from) return { kind: "round", round: await client.round(from, options) };
    return { kind: "found", finding: await client.consistency(from, to, options) };
  } catch (error) {
    const verdict = failure(`The gateway did not give round ${count(to ?? from)}`, error);
    const lied = error instanceof BadAnswerError || error instanceof ForkError;
    return lied ? verdict : { ...verdict, missingRound: to ?? from };
  }
}

/** Takes a number as the page writes it, with commas between thousands, or without. */
function parseRound(text: string): number {
  const number = text.trim();
  return /^(\d{1,15}|\d{1,3}(,\d{3}){1,4})$/.test(number) ? Number(number.replaceAll(",", "")) : Number.NaN;
}

function failure(title: string, error: unknown): Failure {
  if (error instanceof ForkError)
    return { kind: "failed", title: "The network has contradicted itself", detail: sentence(error) };
  const lied = error instanceof BadAnswerError;
  return { kind: "failed", title: lied ? "The gateway's proof does not verify" : title, detail: sentence(error) };
}

/** Gives each file its own verdict. */
export async function readProofs(client: Client, files: readonly File[]): Promise<Verdict[]> {
  if (files.length > MAX_FILES) {
    const detail = `The page takes ${MAX_FILES} at a time.`;
    return [{ kind: "failed", title: `None of the ${count(files.length)} files was checked`, detail }];
  }
  const verdicts = [];
  for (const file of files) verdicts.push(await readProof(client, file));
  return verdicts;
}

async function readProof(client: Client, file: File): Promise<Verdict> {
  let bytes = new Uint8Array();
  try {
    // One byte over the limit is enough to be refused, without reading all of a huge file.
    bytes = new Uint8Array(await file.slice(0, MAX_FILE_BYTES + 1).arrayBuffer());
    // A verifier of its own, so that a stranger's file teaches the page's client nothing. It starts from all that the
    // client has learned, since keys may have retired after the network file was written.
    const verify = isBundle(bytes) ? verifyBundle : verifyProofFile;
    const finding = verify(client.verifier.copy(), bytes, { maxAgeMs: Infinity }); // the page dates each "unspent"
    return { kind: "found", finding, fileName: file.name };
  } catch (error) {
    if (error instanceof NeedsRefreshError) {
      const detail = `${sentence(error)} It is shown neither true nor false. Run keelstone refresh on it.`;
      return { kind: "outdated", title: `${file.name} needs a refresh`, detail, stateIds: statesNamedIn(bytes) };
    }
    if (error instanceof DOMException) {
      const detail = "If it is a folder, drop the files that are in it.";
      return { kind: "failed", title: `${file.name} cannot be read`, detail };
    }
    return { kind: "failed", title: `${file.name} does not verify`, detail: sentence(error) };
  }
}

/** Whether a finding answers for the state ID that was typed. With none typed, any does. */
export function isAbout(finding: Finding | Bundle, typed: string): boolean {
  const id = typed.trim().toLowerCase().replace(/^0x/, "");
  const proofs = finding.kind === "bundle" ? finding.states : [finding];
  return typed.trim() === "" || proofs.some((proof) => proof.kind === "state" && proof.stateId === id);
}
