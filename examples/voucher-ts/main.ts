// Issues vouchers, pays with several and gives change, cuts a history short, restores a wallet from its backup, and
// tries to spend a voucher twice.
//
//     npx tsx examples/voucher-ts/main.ts net/network.json

import { randomUUID } from "node:crypto";
import { rmSync } from "node:fs";
import { mkdtemp, readFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { Client, OwnerKey, parseNetwork, sentInFolder } from "@keelstone/sdk";
import { backUp, newRecords } from "./backup.js";
import { newInvoice, receive } from "./invoice.js";
import { issue, renew } from "./issuer.js";
import { pay, surrender } from "./pay.js";
import { Wallet, WalletError } from "./wallet.js";

const [, , path] = process.argv;
if (!path) {
  console.error("usage: main.ts NETWORK_FILE");
  process.exit(2);
}
const [network, dir] = [parseNetwork(await readFile(path)), await mkdtemp(join(tmpdir(), "wallets"))];
// Keep this folder as long as the wallets. It tells a refusal from a spend that may have got through, and has the newest round.
const client = new Client(network, { token: process.env.KEELSTONE_TOKEN, sent: sentInFolder(join(dir, "sent")) });

const cafeKey = OwnerKey.generate();
const mint = { client, issuer: cafeKey.publicKey };
const wallet = (name: string, key = OwnerKey.generate()) => new Wallet(mint, newRecords(key), join(dir, name));
const [cafe, alice, bob, carol] = [wallet("the cafe", cafeKey), wallet("Alice"), wallet("Bob"), wallet("Carol")];
const name = ({ path }: Wallet) => basename(path);

async function buy(from: Wallet, to: Wallet, price: number): Promise<void> {
  const invoice = await newInvoice(to, price);
  const vouchers = await pay(from, invoice);
  await receive(to, invoice, vouchers); // needs only the network file and the issuer's key
  console.log(`${name(from)} pays ${name(to)} ${price}, and keeps ${from.balance}. Vouchers: ${vouchers.length}`);
}

try {
  for (const amount of [5, 3]) {
    const invoice = await newInvoice(alice, amount);
    await receive(alice, invoice, [await issue(cafe, randomUUID(), invoice)]);
    console.log(`The cafe issues Alice a voucher of ${amount}`);
  }
  await backUp(alice.records, join(dir, "old backup"));
  await buy(alice, bob, 7);
  await buy(bob, carol, 6);

  const invoice = await newInvoice(carol, carol.balance);
  const old = await surrender(carol, invoice);
  const renewed = await renew(cafe, old);
  await receive(carol, invoice, [renewed]);
  const cut = `cuts a history of ${old[0]?.transfers.length} transfers to ${renewed.transfers.length}`;
  console.log(`Carol trades ${old.length} vouchers for one of ${renewed.amount}, which ${cut}`);

  await backUp(carol.records, join(dir, "Carol's backup"));
  await buy(await Wallet.open(mint, join(dir, "Carol's backup")), cafe, 4);

  // Alice's old copies still check offline. Only the network knows that she has spent them.
  await buy(await Wallet.open(mint, join(dir, "old backup")), cafe, 5).catch((error) => {
    if (!(error instanceof WalletError)) throw error;
    console.log(`Alice pays again from an old backup: ${error.code}`);
  });
} finally {
  client.close();
  process.on("exit", () => rmSync(dir, { recursive: true })); // once the client has saved its round
}
