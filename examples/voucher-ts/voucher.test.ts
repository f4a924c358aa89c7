import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { type FileHandle, mkdir, open, readFile, rename } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, OwnerKey, Verifier } from "@keelstone/sdk";
import { LocalNetwork, run } from "../../sdk/ts/test/network.js";
import { backUp, newRecords, restore } from "./backup.js";
import { issue, renew } from "./issuer.js";
import { check, next, origin, surrenderPayload, type Transfer, transferPayload, type Voucher } from "./voucher.js";
import { Wallet } from "./wallet.js";

const local = await LocalNetwork.start("--round", "250ms", "--replicas", "1");
const client = new Client(local.network);
after(() => {
  client.close();
  return local.stop();
});

/** A new cafe and its customers. Alice has vouchers of 5 and 3. */
async function town() {
  const cafeKey = OwnerKey.generate();
  const mint = { client, issuer: cafeKey.publicKey };
  const wallet = (key = OwnerKey.generate()) => new Wallet(mint, newRecords(key), join(local.scratch, key.publicKey));
  const [cafe, alice] = [wallet(cafeKey), wallet()];
  await alice.receive(await Promise.all([5, 3].map((amount) => issue(cafe, "1", { owner: alice.owner, amount }))));
  return { cafe, alice, bob: wallet(), carol: wallet() };
}

const reopen = ({ mint, path }: Wallet) => Wallet.open(mint, path);

test("the example prints what the README says", async () => {
  const { stdout } = await run(process.execPath, ["--import", "tsx", "main.ts", local.file]);
  assert.equal(stdout, /```text\n(.*?)```/s.exec(await readFile("../README.md", "utf8"))?.[1]);
});

test("true proofs do not make a false history", async () => {
  const { cafe, alice, bob, carol } = await town();
  const voucher: Voucher = JSON.parse(JSON.stringify((await alice.pay(bob.owner, 2)).vouchers[0]));
  const [first, second] = voucher.transfers;
  assert(first && second);
  const verifier = new Verifier(local.network);
  const retold = (change: Partial<Voucher>) => () => check(verifier, cafe.owner, { ...voucher, ...change });
  const withSecond = (change: Partial<Transfer>) => retold({ transfers: [first, { ...second, ...change }] });
  const shares = (owner: string, amount: number) => [
    { owner, amount },
    { owner: alice.owner, amount: 5 - amount },
  ];

  const { owner, amount } = retold({})();
  assert.deepEqual([owner, amount], [bob.owner, 2]);
  assert.throws(() => check(verifier, alice.owner, voucher), /does not spend/);
  assert.throws(retold({ serial: "2" }), /does not spend/);
  const ofNine = { ...first, outputs: [{ owner: alice.owner, amount: 9 }] };
  assert.throws(retold({ amount: 9, transfers: [ofNine] }), /does not spend/);
  assert.throws(retold({ transfers: [] }), /never issued/);
  assert.throws(retold({ transfers: [second] }), /does not spend/);
  assert.throws(retold({ transfers: [first, first] }), /does not spend/);
  assert.throws(retold({ surrender: { to: bob.owner, proof: second.proof } }), /does not spend/);
  assert.throws(withSecond({ outputs: shares(carol.owner, 2) }), /someone else/);
  assert.throws(withSecond({ outputs: shares(bob.owner, 4) }), /other amounts/);
  assert.throws(withSecond({ taken: 2 }), /no such output/);
  await assert.rejects(carol.receive([voucher]), /not this wallet's/);
});

test("a certified spend does not make money", async () => {
  const { alice, bob } = await town();
  const { voucher, holding } = alice.records.held[0] ?? assert.fail();
  const outputs = [5, 5].map((amount) => ({ owner: bob.owner, amount }));
  const proof = await alice.spend(holding, transferPayload(holding, outputs));
  const inflated = { ...voucher, transfers: [...voucher.transfers, { outputs, taken: 0, proof }] };
  await assert.rejects(bob.receive([inflated]), /do not add up/);
});

test("a payment counts once", async () => {
  const { alice, bob, carol } = await town();
  const { vouchers } = await alice.pay(bob.owner, 7);
  assert.equal(await bob.receive([...vouchers, ...vouchers]), 7);
  await bob.pay(carol.owner, 7);
  assert.equal(await (await reopen(bob)).receive(vouchers), 0);
  assert.equal(await alice.receive(alice.records.held.map(({ voucher }) => voucher)), 0); // her own change
});

test("a payment of several can fail in part", async () => {
  const { alice, bob, carol } = await town();
  const stale = await reopen(alice);
  await alice.pay(carol.owner, 5);
  const { vouchers, conflicts } = await stale.pay(bob.owner, 7);
  assert.deepEqual([conflicts, stale.records.orders, stale.balance, await bob.receive(vouchers)], [1, [], 1, 2]);
});

test("a wallet that stops in a payment finishes", async (t) => {
  const { alice, bob } = await town();
  const spend = client.spend.bind(client);
  const lost = t.mock.method(client, "spend", async (signed: Parameters<typeof spend>[0]) => {
    await spend(signed);
    assert.equal((await reopen(alice)).records.orders.length, 2);
    throw new Error("the answer is lost");
  });
  const { unsettled } = await alice.pay(bob.owner, 7);
  assert.deepEqual(unsettled.map(String), Array(2).fill("Error: the answer is lost"));
  lost.mock.restore();
  const restarted = await reopen(alice);
  assert.deepEqual([await bob.receive((await restarted.settle()).vouchers), restarted.balance], [7, 1]);
});

test("a voucher is renewed once", async () => {
  const { cafe, alice } = await town();
  const unspent = alice.records.held.map(({ voucher }) => voucher);
  await assert.rejects(renew(cafe, unspent), /not all surrendered/);
  const { vouchers: old } = await alice.surrender();
  const first = await renew(cafe, [...old, ...old]);
  const restarted = await reopen(cafe);
  assert.equal(await alice.receive([first, await renew(restarted, old.toReversed())]), 8);
  await assert.rejects(renew(restarted, old.slice(1)), /renewed already/);
});

test("a key is the same however it is written", async () => {
  const { alice, bob } = await town();
  for (const text of [bob.owner.toUpperCase(), `0x${bob.owner}`, `01${bob.owner}`]) {
    const { vouchers } = await alice.pay(text, 1);
    for (const output of vouchers[0]?.transfers.at(-1)?.outputs.slice(0, 1) ?? []) output.owner = text;
    assert.equal(await bob.receive(vouchers), 1);
  }
  assert.deepEqual((await alice.pay(alice.owner.toUpperCase(), 1)).vouchers, []);
  assert.deepEqual([alice.balance, bob.balance], [5, 3]);
});

test("a wallet's folder is synced once the new file is in place", async (t) => {
  const [records, path] = [newRecords(OwnerKey.generate()), join(local.scratch, "synced")];
  const handle = await open(local.scratch);
  await handle.close();
  let inPlace: unknown;
  t.mock.method(Object.getPrototypeOf(handle), "sync", async function (this: FileHandle) {
    if ((await this.stat()).isDirectory()) inPlace = await restore(path);
  });
  await backUp(records, path);
  assert.deepEqual(inPlace, records);
});

test("a wallet that cannot be saved loses no payment, and makes none twice", async () => {
  const { alice, bob } = await town();
  const folder = join(local.scratch, "card");
  const carol = new Wallet(alice.mint, newRecords(OwnerKey.generate()), join(folder, "carol"));
  const { vouchers } = await alice.pay(carol.owner, 2);
  await assert.rejects(carol.receive(vouchers), /ENOENT/);
  await mkdir(folder);
  assert.equal(await carol.receive(vouchers), 2);

  await rename(folder, `${folder}-out`);
  assert.match(String((await carol.pay(bob.owner, 1)).unsettled), /ENOENT/);
  await rename(`${folder}-out`, folder);
  assert.deepEqual([await bob.receive((await carol.settle()).vouchers), carol.balance], [1, 1]);
});

test("a payment counts, or is doubtful, whichever sync the wallet dies in", async (t) => {
  const { alice } = await town();
  const folder = join(local.scratch, "till");
  await mkdir(folder);
  const till = new Wallet(alice.mint, newRecords(OwnerKey.generate()), join(folder, "wallet"));
  await till.save();
  const { vouchers } = await alice.pay(till.owner, 7);
  const handle = await open(folder);
  await handle.close();
  const disks: string[] = [];
  const sync = t.mock.method(Object.getPrototypeOf(handle), "sync", async () => {
    const disk = `${folder}-${disks.length}`;
    disks.push(disk);
    cpSync(folder, disk, { recursive: true });
  });
  assert.equal(await till.receive(vouchers), 7);
  const beforeTheReport = disks.slice();
  sync.mock.restore();
  const counts = [];
  for (const disk of beforeTheReport) {
    const restarted = await Wallet.open(alice.mint, join(disk, "wallet"));
    counts.push(await restarted.receive(vouchers).catch((error) => error.constructor.name));
  }
  assert.match(counts.join(), /^(7,)+DoubtfulError$/);
  assert.equal(await (await reopen(till)).receive(vouchers), 0);
});

// The Go example has the same test, which keeps the two to one scheme.
test("the hashes of the scheme", () => {
  const owner = "00".repeat(32);
  const outputs = [2, 3].map((amount) => ({ owner, amount }));
  const holding = next(origin(owner, { serial: "1", amount: 5, transfers: [] }), outputs, 1);
  assert.equal(surrenderPayload(holding, owner), "eabf97da137f0d40c049cdd4aaa08d641552140a7713185724b26f43f995aaf9");
});
