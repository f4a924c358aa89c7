// A voucher that carries its own history.
//
// Keelstone certifies only that a state is bound to one payload. Here each payload names the next owners and their
// amounts, so the proofs form a chain from the issuer.

import {
  fromHex,
  type Hash,
  hashOf,
  isUsableOwner,
  type ProofFile,
  stateId,
  toHex,
  type Verifier,
  verifyProofFile,
} from "@keelstone/sdk";

export interface Voucher {
  serial: string;
  /** As it was issued. */
  amount: number;
  /** The first is from the issuer. */
  transfers: Transfer[];
  /** A spend that no transfer can follow. It asks the issuer for a new voucher for `to`. */
  surrender?: { to: string; proof: ProofFile };
}

/** One spend. It names all its outputs, so a payment and its change exist together or not at all. */
export interface Transfer {
  outputs: Output[];
  /** The output that this history follows. */
  taken: number;
  proof: ProofFile;
}

export interface Output {
  owner: string;
  amount: number;
}

/** Who may spend a voucher next, what it is worth, and the source that they spend. */
export interface Holding extends Output {
  source: Hash;
}

export const idOf = ({ owner, source }: Holding): Hash => stateId(owner, source);

/** An Ed25519 key gets a first byte of 1, so that it is as long as a P-256 key. */
export function ownerBytes(owner: string): Uint8Array {
  const digits = toHex(fromHex(owner, "an owner"));
  return fromHex(digits.length === 64 ? `01${digits}` : digits, "an owner", 33);
}

/** Several texts name one key, and a payload binds only its bytes. This is the text that compares with ===. */
export const ownerOf = (text: string): string => toHex(ownerBytes(text)).replace(/^01/, "");

const bigEndian = (amount: number) => fromHex(amount.toString(16).padStart(16, "0"), "an amount", 8);

/** The issuer's holding, which the first transfer spends. */
export function origin(issuer: string, { serial, amount }: Voucher): Holding {
  return { owner: issuer, amount, source: hashOf("voucher/issue2", bigEndian(amount), serial) };
}

export function transferPayload(from: Holding, outputs: Output[]): Hash {
  const shares = outputs.flatMap(({ owner, amount }) => [ownerBytes(owner), bigEndian(amount)]);
  return hashOf("voucher/split1", fromHex(idOf(from)), ...shares);
}

export function surrenderPayload(from: Holding, to: string): Hash {
  return hashOf("voucher/renew1", fromHex(idOf(from)), ownerBytes(to));
}

/** The holding that one output of a transfer creates. */
export function next(from: Holding, outputs: Output[], taken: number): Holding {
  const output = Number.isInteger(taken) && taken < 256 ? outputs[taken] : undefined;
  if (!output) throw new Error("a transfer has no such output");
  const source = hashOf("voucher/output1", fromHex(transferPayload(from, outputs)), Uint8Array.of(taken));
  return { owner: ownerOf(output.owner), amount: output.amount, source };
}

const isAmount = (amount: number): boolean => Number.isSafeInteger(amount) && amount > 0;

/** Refuses an output that nobody could spend. The network sees only a hash of it, and would certify that. */
export function checkOutput({ owner, amount }: Output): Output {
  if (!isUsableOwner(ownerOf(owner)) || !isAmount(amount))
    throw new Error("a payment needs a real key, and a positive amount");
  return { owner: ownerOf(owner), amount };
}

export const sum = (outputs: { amount: number }[]): number => outputs.reduce((total, { amount }) => total + amount, 0);

/** Requires a proof that `from` was spent to this payload. One that merely verifies is true of some state. */
function checkSpent(verifier: Verifier, from: Holding, proof: ProofFile, payload: Hash): void {
  const found = verifyProofFile(verifier, proof);
  if (found.kind !== "state" || found.stateId !== idOf(from) || found.outcome !== "spent") {
    throw new Error("a proof does not spend its holder's state");
  }
  if (found.payload !== payload) throw new Error("a spend went to someone else, or in other amounts");
}

/** Follows a voucher from its issuer, offline, and returns its last holding. It throws if any link is broken. */
export function check(verifier: Verifier, issuer: string, voucher: Voucher): Holding {
  if (voucher.transfers.length === 0 || !isAmount(voucher.amount)) throw new Error("the voucher was never issued");
  let holding = origin(issuer, voucher);
  for (const { outputs, taken, proof } of voucher.transfers) {
    // Keelstone sees no amounts, so nobody else checks them.
    const addsUp = outputs.every(({ amount }) => isAmount(amount)) && sum(outputs) === holding.amount;
    if (!addsUp) throw new Error("a transfer's outputs do not add up");
    checkSpent(verifier, holding, proof, transferPayload(holding, outputs));
    holding = next(holding, outputs, taken);
  }
  const { surrender } = voucher;
  if (surrender) checkSpent(verifier, holding, surrender.proof, surrenderPayload(holding, surrender.to));
  return holding;
}
