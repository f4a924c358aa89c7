// A voucher that carries its own history.
//
// Keelstone certifies only that a state is bound to one payload. Here each payload names the next owner, and is the
// source of that owner's state, so the proofs form a chain that anyone can follow from the issuer.

import {
  type Client,
  fromHex,
  type Hash,
  hashOf,
  NeedsRefreshError,
  type OwnerKey,
  type ProofFile,
  type SpendResult,
  stateId,
  toProofFile,
  type Verifier,
  verifyProofFile,
} from "@keelstone/sdk";

export interface Voucher {
  /** What it is good for. A serial number in it keeps two vouchers apart. */
  readonly terms: string;
  /** The first is from the issuer. */
  readonly transfers: readonly { readonly to: Hash; readonly proof: ProofFile }[];
}

/** Who may spend a voucher next, and the source that they spend. */
export interface Holding {
  readonly owner: Hash;
  readonly source: Hash;
}

const idOf = ({ owner, source }: Holding) => stateId(owner, source);

/** The holding that spending `from` in favour of `to` creates. Its source is that spend's payload. */
function next(from: Holding, to: Hash): Holding {
  return { owner: to, source: hashOf("voucher/transfer1", fromHex(idOf(from)), fromHex(to, "an owner", 32)) };
}

/** Follows a voucher from its issuer, offline, and returns its last holding. It throws if any link is broken. */
export function check(verifier: Verifier, issuer: Hash, voucher: Voucher): Holding {
  let holding: Holding = { owner: issuer, source: hashOf("voucher/issue1", voucher.terms) };
  for (const [i, { to, proof }] of voucher.transfers.entries()) {
    const found = verifyProofFile(verifier, proof);
    // A proof that verifies is true of some state. It must be this one, and bound to this owner.
    if (found.kind !== "state" || found.stateId !== idOf(holding) || found.outcome !== "spent") {
      throw new Error(`transfer ${i} does not spend its holder's state`);
    }
    holding = next(holding, to);
    if (found.payload !== holding.source) throw new Error(`transfer ${i} went to someone else`);
  }
  return holding;
}

/** Renews the proofs that too few of today's certifiers signed. It is the remedy when check throws NeedsRefreshError. */
export async function refresh(client: Client, voucher: Voucher): Promise<Voucher> {
  await client.latest(); // which learns who sits today
  const transfers = [];
  for (const { to, proof } of voucher.transfers) {
    transfers.push({ to, proof: needsRefresh(client.verifier, proof) ? await client.refresh(proof) : proof });
  }
  return { ...voucher, transfers };
}

function needsRefresh(verifier: Verifier, proof: ProofFile): boolean {
  try {
    verifyProofFile(verifier, proof);
    return false;
  } catch (error) {
    return error instanceof NeedsRefreshError;
  }
}

/** Hands a voucher on. Only a certified spend gives the new owner a voucher. Calling it again is safe. */
export async function transfer(
  client: Client,
  issuer: Hash,
  held: Voucher,
  key: OwnerKey,
  to: Hash,
): Promise<{ result: SpendResult; voucher?: Voucher }> {
  const voucher = await refresh(client, held);
  const holding = check(client.verifier, issuer, voucher);
  if (holding.owner !== key.publicKey) throw new Error("this key does not hold the voucher");
  const result = await client.spend(key.sign(client.network.id, holding.source, next(holding, to).source));
  if (result.outcome !== "certified") return { result };
  return { result, voucher: { ...voucher, transfers: [...voucher.transfers, { to, proof: toProofFile(result) }] } };
}
