import { type Hash, hashOf, type ProofFile, stateId, toProofFile } from "@keelstone/sdk";
import { INVOICE_ROUNDS } from "./invoice.js";
import {
  check,
  checkOutput,
  idOf,
  type Output,
  origin,
  ownerOf,
  sum,
  transferPayload,
  type Voucher,
} from "./voucher.js";
import { type Wallet, WalletError } from "./wallet.js";

/** Makes a voucher. The same arguments always give the same voucher. */
export async function issue(issuer: Wallet, serial: string, to: Output): Promise<Voucher> {
  if (issuer.owner !== ownerOf(issuer.mint.issuer)) throw new Error("only the issuer can issue");
  const outputs = [checkOutput(to)];
  const voucher: Voucher = { serial, amount: to.amount, transfers: [] };
  const from = origin(issuer.owner, voucher);
  const proof = await bind(issuer, from.source, transferPayload(from, outputs));
  return { ...voucher, transfers: [{ outputs, taken: 0, proof }] };
}

/** Issues one voucher for several that were surrendered. Asking again for the same ones is safe. */
export async function renew(issuer: Wallet, surrendered: Voucher[]): Promise<Voucher> {
  const owner = surrendered[0]?.surrender?.to;
  if (!owner || surrendered.some(({ surrender }) => !surrender || ownerOf(surrender.to) !== ownerOf(owner))) {
    throw new Error("the vouchers were not all surrendered for one owner");
  }
  const checked = surrendered.map((voucher) => check(issuer.mint.client.verifier, issuer.owner, voucher));
  const holdings = new Map(checked.map((holding) => [idOf(holding), holding]));
  const owed = checkOutput({ owner, amount: sum([...holdings.values()]) });

  // The network lets a serial be issued once. Each voucher's mark, a state of the issuer's, keeps it from counting
  // towards two serials. A record in the wallet would go back with a backup.
  const ids = [...holdings.keys()].sort();
  const [serial, marks] = [hashOf("voucher/serial1", ...ids), ids.map((id) => hashOf("voucher/renewed1", id))];
  // All first, or the others would be bound to a serial that is never issued.
  for (const mark of marks) {
    const state = await issuer.mint.client.lookup(stateId(issuer.owner, mark));
    if (state.outcome === "spent" && state.payload !== serial)
      throw new Error("a voucher was renewed already, with others");
  }
  for (const mark of marks) await bind(issuer, mark, serial);
  return issue(issuer, serial, owed);
}

/** Returns the proof that one of the issuer's states is bound to the payload, or throws. */
async function bind(issuer: Wallet, source: Hash, payload: Hash): Promise<ProofFile> {
  const lastRound = (await issuer.mint.client.latest()).header.round + INVOICE_ROUNDS;
  const result = await issuer.spend(issuer.key, source, payload, lastRound);
  if (result.outcome === "conflict") throw new WalletError("conflict");
  if (result.outcome !== "certified") throw new Error(`the spend is ${result.outcome}`);
  return toProofFile(result);
}
