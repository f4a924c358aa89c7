// Issues a voucher, hands it through three owners, checks its history offline, and tries to spend it twice.
//
//     npx tsx examples/voucher-ts/main.ts net/network.json

import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { Client, OwnerKey, parseNetwork, stateId, Verifier } from "@keelstone/sdk";
import { check, transfer, type Voucher } from "./voucher.js";

const [, , path] = process.argv;
if (!path) {
  console.error("usage: main.ts NETWORK_FILE");
  process.exit(2);
}
const network = parseNetwork(await readFile(path));
const client = new Client(network, { token: process.env.KEELSTONE_TOKEN });

const person = (name: string) => ({ name, key: OwnerKey.generate() });
type Person = ReturnType<typeof person>;
const [cafe, alice, bob, carol, mallory] = [
  person("The cafe"),
  person("Alice"),
  person("Bob"),
  person("Carol"),
  person("Mallory"),
];
const issuer = cafe.key.publicKey;

async function hand(voucher: Voucher, from: Person, to: Person, expected = "certified"): Promise<Voucher> {
  const sent = await transfer(client, issuer, voucher, from.key, to.key.publicKey);
  const { outcome } = sent.result;
  console.log(`${from.name} hands it to ${to.name}: ${outcome}`);
  if (outcome !== expected) throw new Error("reason" in sent.result ? sent.result.reason : `expected ${expected}`);
  return sent.voucher ?? voucher;
}

try {
  const alices = await hand({ terms: `One coffee, serial ${randomUUID()}`, transfers: [] }, cafe, alice);
  const bobs = await hand(alices, alice, bob);
  const carols = await hand(bobs, bob, carol);

  // Carol gets the voucher as text. She needs only the network file and the issuer's key.
  const { owner, source } = check(new Verifier(network), issuer, JSON.parse(JSON.stringify(carols)));
  if (owner !== carol.key.publicKey) throw new Error("the voucher is not Carol's");
  console.log(`Offline, its ${carols.transfers.length} transfers lead from the cafe to Carol`);

  // Alice's old copy still checks offline. Only the network knows that she has spent it.
  await hand(alices, alice, mallory, "conflict");
  console.log(`Carol's is ${(await client.lookup(stateId(owner, source))).outcome}`);
} finally {
  client.close();
}
