// Issues vouchers, pays with several and gives change, cuts a history short, restores a wallet from its backup, and
// tries to spend a voucher twice.
//
//     npx tsx examples/voucher-ts/main.ts net/network.json

import { randomUUID } from "node:crypto";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { Client, OwnerKey, parseNetwork } from "@keelstone/sdk";
import { backUp, newRecords } from "./backup.js";
import { issue, renew } from "./issuer.js";
import { Wallet } from "./wallet.js";

const [, , path] = process.argv;
if (!path) {
  console.error("usage: main.ts NETWORK_FILE");
  process.exit(2);
}
const client = new Client(parseNetwork(await readFile(path)), { token: process.env.KEELSTONE_TOKEN });
const dir = await mkdtemp(join(tmpdir(), "wallets"));

const cafeKey = OwnerKey.generate();
const mint = { client, issuer: cafeKey.publicKey };
const wallet = (name: string, key = OwnerKey.generate()) => new Wallet(mint, newRecords(key), join(dir, name));
const [cafe, alice, bob, carol] = [wallet("the cafe", cafeKey), wallet("Alice"), wallet("Bob"), wallet("Carol")];
const name = ({ path }: Wallet) => basename(path);

async function pay(from: Wallet, to: Wallet, price: number): Promise<void> {
  const { vouchers, unsettled } = await from.pay(to.owner, price);
  const got = await to.receive(vouchers); // needs only the network file and the issuer's key
  if (got !== price) throw new Error(`${name(to)} got ${got} of ${price}`, { cause: unsettled });
  console.log(`${name(from)} pays ${name(to)} ${got}, and keeps ${from.balance}. Vouchers: ${vouchers.length}`);
}

try {
  for (const amount of [5, 3]) {
    const got = await alice.receive([await issue(cafe, randomUUID(), { owner: alice.owner, amount })]);
    console.log(`The cafe issues Alice a voucher of ${got}`);
  }
  await backUp(alice.records, join(dir, "old backup"));
  await pay(alice, bob, 7);
  await pay(bob, carol, 6);

  const { vouchers: old } = await carol.surrender();
  const renewed = await renew(cafe, old);
  const cut = `cuts a history of ${old[0]?.transfers.length} transfers to ${renewed.transfers.length}`;
  console.log(`Carol trades ${old.length} vouchers for one of ${await carol.receive([renewed])}, which ${cut}`);

  await backUp(carol.records, join(dir, "Carol's backup"));
  await pay(await Wallet.open(mint, join(dir, "Carol's backup")), cafe, 4);

  // Alice's old copies still check offline. Only the network knows that she has spent them.
  const stale = await Wallet.open(mint, join(dir, "old backup"));
  if ((await stale.pay(cafe.owner, 5)).conflicts !== 1) throw new Error("expected a conflict");
  console.log("Alice pays again from an old backup: conflict");
} finally {
  client.close();
  await rm(dir, { recursive: true });
}
