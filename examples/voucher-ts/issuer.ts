import { hashOf } from "@keelstone/sdk";
import { check, idOf, isAmount, type Output, origin, ownerOf, sum, transferPayload, type Voucher } from "./voucher.js";
import type { Wallet } from "./wallet.js";

/** Makes a voucher. The same arguments always give the same voucher. */
export async function issue(issuer: Wallet, serial: string, to: Output): Promise<Voucher> {
  if (issuer.owner !== ownerOf(issuer.mint.issuer) || !isAmount(to.amount)) {
    throw new Error("only the issuer can issue, and only a positive amount");
  }
  const voucher: Voucher = { serial, amount: to.amount, transfers: [] };
  const from = origin(issuer.owner, voucher);
  const proof = await issuer.spend(from, transferPayload(from, [to]));
  return { ...voucher, transfers: [{ outputs: [to], taken: 0, proof }] };
}

/** Issues one voucher for several that were surrendered. Asking again for the same ones is safe. */
export async function renew(issuer: Wallet, surrendered: Voucher[]): Promise<Voucher> {
  const owner = surrendered[0]?.surrender?.to;
  if (!owner || surrendered.some(({ surrender }) => !surrender || ownerOf(surrender.to) !== ownerOf(owner))) {
    throw new Error("the vouchers were not all surrendered for one owner");
  }
  const checked = surrendered.map((voucher) => check(issuer.mint.client.verifier, issuer.owner, voucher));
  const holdings = new Map(checked.map((holding) => [idOf(holding), holding]));

  // The network lets a serial be issued once. The record keeps a state from counting towards two serials.
  const ids = [...holdings.keys()].sort();
  const serial = hashOf("voucher/serial1", ...ids);
  const { renewed } = issuer.records;
  if (ids.some((id) => (renewed[id] ?? serial) !== serial))
    throw new Error("a voucher was renewed already, with others");
  for (const id of ids) renewed[id] = serial;
  await issuer.save();
  return issue(issuer, serial, { owner, amount: sum([...holdings.values()]) });
}
