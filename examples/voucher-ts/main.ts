// Issues vouchers, pays at a till, resells a ticket, restores a wallet from its seed and store, and credits shops.
// docs/tasks/take-payments.md explains each call.
//
//     npx tsx examples/voucher-ts/main.ts net/network.json

import { rejects } from "node:assert/strict";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Client, parseNetwork } from "@keelstone/sdk";
import { amountOf, newSeed, type Sale, Wallet } from "@keelstone/sdk/voucher";
import { folderStore } from "@keelstone/sdk/voucher/node";

const [, , path] = process.argv;
if (!path) {
  console.error("usage: main.ts NETWORK_FILE");
  process.exit(2);
}
const client = new Client(parseNetwork(await readFile(path)), { token: process.env.KEELSTONE_TOKEN });
const dir = await mkdtemp(join(tmpdir(), "wallets"));
const open = (seed = newSeed()) => Wallet.open({ client, seed, store: folderStore(dir) });

/** Plays both sides of a sale. Only the invoice and the payment pass between them. */
async function pay(payer: Wallet, sale: Sale): Promise<Uint8Array> {
  const payment = await payer.sign(sale.invoice); // an app first shows what parseInvoice says of it
  await sale.collect(payment).finally(() => payer.wait(payment));
  return payment;
}

try {
  const alicesSeed = newSeed();
  const [town, cafe, alice, bob] = await Promise.all([open(), open(), open(alicesSeed), open()]);

  const euro = { issuer: town.issuer, text: "EUR", lapses: 0 };
  const ticket = { issuer: town.issuer, text: "Concert", lapses: 0, amount: 1 };
  await town.issue(amountOf(euro, 10), 3);
  await town.issue(ticket);
  await pay(town, await alice.invoice(amountOf(euro, 30)));
  await pay(town, await bob.invoice(ticket));
  console.log("The town gives Alice three vouchers of 10, and Bob a ticket");

  const oldPhone = await open(alicesSeed);
  await pay(alice, await cafe.invoice(amountOf(euro, 17)));
  console.log(`Alice pays the cafe ${cafe.balance(euro)}, and keeps ${alice.balance(euro)}`);

  await rejects(pay(oldPhone, await cafe.invoice(amountOf(euro, 30))), { code: "aborted" });
  console.log(`Her old phone offers all 30 again. The deal aborts, and the cafe still has ${cafe.balance(euro)}`);

  const newPhone = await open(alicesSeed);
  await newPhone.sync();
  console.log(`A new phone with her seed and her store finds ${newPhone.balance(euro)}`);

  await pay(newPhone, await bob.offer(ticket, amountOf(euro, 13)));
  console.log(`She buys Bob's ticket for ${bob.balance(euro)}, in one deal`);

  for (const { id } of newPhone.vouchers()) {
    const restated = await town.restate(await newPhone.export(id));
    await newPhone.import(restated);
    console.log(`The town restates it in ${restated.length} bytes`);
  }

  const report = await pay(bob, await cafe.invoiceTo(amountOf(euro, 4), "cafe"));
  console.log('Bob pays 4 straight to the account "cafe"');

  const { redeemed, unredeemed } = await town.tally(euro, [...(await cafe.redeem(euro, "cafe")), report]);
  const owed = redeemed.get("cafe");
  console.log(`The cafe redeems its takings, and is owed ${owed}. Vouchers with something left: ${unredeemed.size}`);
} finally {
  client.close();
  await rm(dir, { recursive: true });
}
