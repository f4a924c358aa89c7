import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { copyFileSync, cpSync } from "node:fs";
import { type FileHandle, mkdir, open, readFile, rename } from "node:fs/promises";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { Client, OwnerKey, P256OwnerKey, type Spend, Verifier } from "@keelstone/sdk";
import { LocalNetwork, run } from "../../sdk/ts/test/network.js";
import { backUp, type Invoice, newRecords, restore } from "./backup.js";
import { cancel, newInvoice, receive } from "./invoice.js";
import { issue, renew } from "./issuer.js";
import { paidFor, pay, settle, surrender } from "./pay.js";
import { check, next, origin, surrenderPayload, type Transfer, type Voucher } from "./voucher.js";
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
  const invoice = await newInvoice(alice, 8);
  await receive(alice, invoice, await Promise.all([5, 3].map((amount) => issue(cafe, "1", { ...invoice, amount }))));
  return { cafe, alice, bob: wallet(), carol: wallet() };
}

/** A wallet as a crash or a backup would leave it now, with a file of its own. */
function fromDisk({ mint, path }: Wallet): Promise<Wallet> {
  const copy = join(local.scratch, randomUUID());
  copyFileSync(path, copy);
  return Wallet.open(mint, copy);
}

async function buy(from: Wallet, to: Wallet, price: number): Promise<void> {
  const invoice = await newInvoice(to, price);
  await receive(to, invoice, await pay(from, invoice));
}

/** Leaves a payment ordered and saved, and returns its spends, none of which was sent. */
async function loseSignal(t: TestContext, wallet: Wallet, invoice: Invoice): Promise<Spend[]> {
  const saved: number[] = [];
  const lost = t.mock.method(client, "spend", async () => {
    saved.push((await restore(wallet.path)).orders.length);
    throw new Error("no signal");
  });
  await assert.rejects(pay(wallet, invoice), { code: "unsettled" });
  lost.mock.restore();
  assert.equal(saved[0], saved.length, "all orders are saved before the first spend leaves");
  return lost.mock.calls.map((call) => call.arguments[0] as Spend);
}

const funds = ({ balance, records }: Wallet) => ({ balance, open: records.orders.length });

test("the example prints what the README says", async () => {
  const { stdout } = await run(process.execPath, ["--import", "tsx", "main.ts", local.file]);
  assert.equal(stdout, /TypeScript:\n\n```text\n(.*?)```/s.exec(await readFile("../README.md", "utf8"))?.[1]);
});

test("true proofs do not make a false history", async () => {
  const { cafe, alice, bob, carol } = await town();
  const invoice = await newInvoice(bob, 2);
  const voucher: Voucher = JSON.parse(JSON.stringify((await pay(alice, invoice))[0]));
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
  assert.deepEqual([owner, amount], [invoice.owner, 2]);
  assert.throws(() => check(verifier, alice.owner, voucher), /does not spend/);
  assert.throws(retold({ serial: "2" }), /does not spend/);
  const ofNine = { ...first, outputs: [{ owner: alice.owner, amount: 9 }] };
  assert.throws(retold({ amount: 9, transfers: [ofNine] }), /does not spend/);
  assert.throws(retold({ transfers: [] }), /never issued/);
  assert.throws(retold({ transfers: [second] }), /does not spend/);
  assert.throws(retold({ transfers: [first, first] }), /does not spend/);
  assert.throws(retold({ surrender: { to: bob.owner, proof: second.proof } }), /does not spend/);
  assert.throws(withSecond({ outputs: shares(carol.owner, 2) }), /someone else/);
  assert.throws(withSecond({ outputs: shares(invoice.owner, 4) }), /other amounts/);
  assert.throws(withSecond({ taken: 2 }), /no such output/);
  await assert.rejects(receive(carol, invoice, [voucher]), /not this wallet's/);
  await assert.rejects(receive(carol, await newInvoice(carol, 2), [voucher]), /does not pay this invoice/);
});

test("a certified spend does not make money", async () => {
  const { alice, bob } = await town();
  const invoice = await newInvoice(bob, 5);
  const outputs = [5, 5].map((amount) => ({ owner: invoice.owner, amount }));
  alice.records.orders.push({ ...(alice.records.held[0] ?? assert.fail()), invoice, outputs });
  await assert.rejects(receive(bob, invoice, await pay(alice, invoice)), /do not add up/);
});

test("a payment counts once", async () => {
  const { alice, bob, carol } = await town();
  const invoice = await newInvoice(bob, 7);
  const vouchers = await pay(alice, invoice);
  await assert.rejects(receive(bob, invoice, [...vouchers.slice(0, 1), ...vouchers.slice(0, 1)]), { code: "short" });
  await receive(bob, invoice, [...vouchers, ...vouchers]);
  await assert.rejects(receive(bob, invoice, await pay(alice, invoice)), { code: "closed" });
  await buy(bob, carol, 7);
  const restarted = await fromDisk(bob);
  await assert.rejects(receive(restarted, invoice, vouchers), { code: "doubtful" });
  assert.deepEqual([alice.balance, restarted.balance], [1, 0]);
  const [cancelled, change] = [await newInvoice(alice, 1), alice.records.held.map(({ voucher }) => voucher)];
  await assert.rejects(receive(alice, cancelled, change), /does not pay this invoice/);
  cancel(alice, cancelled);
  await assert.rejects(receive(alice, cancelled, await pay(carol, cancelled)), { code: "closed" });
});

test("an abandoned payment is never made", async (t) => {
  const { alice, bob, carol } = await town();
  const invoice = await newInvoice(bob, 5);
  const [abandoned = assert.fail()] = await loseSignal(t, alice, invoice);
  await assert.rejects(settle(alice), { code: "unsettled" }); // unspent, but the signature is alive
  await buy(alice, carol, 2);
  assert.deepEqual(funds(alice), { balance: 1, open: 1 });

  for await (const _ of client.watchRounds(invoice.lastRound)) break;
  const retrying = await fromDisk(alice);
  await assert.rejects(pay(retrying, invoice), { code: "lapsed" });
  assert.deepEqual(funds(retrying), { balance: 6, open: 0 });
  await settle(alice);
  const late = await client.spend(abandoned);
  assert(late.outcome === "expired" && late.dead);
  await buy(await fromDisk(alice), carol, 6);
});

test("an abandoned payment that got through is known", async (t) => {
  const { alice, bob, carol } = await town();
  const invoice = await newInvoice(bob, 4);
  for (const spend of await loseSignal(t, alice, invoice)) await client.spend(spend);
  await settle(alice);
  await buy(alice, carol, 4);
  await receive(bob, invoice, paidFor(alice, invoice));
});

test("a wallet that stops at any step pays once", async (t) => {
  const { alice, bob, carol } = await town();
  const [invoice, unplanned] = [await newInvoice(bob, 7), await fromDisk(alice)];
  const [, second = assert.fail()] = await loseSignal(t, alice, invoice);
  await client.spend(second);
  const [halfSent, settling, allSent] = [await fromDisk(alice), await fromDisk(alice), await fromDisk(alice)];
  await assert.rejects(settle(settling), { code: "unsettled" });
  await receive(bob, invoice, await pay(halfSent, invoice));
  for (const restarted of [unplanned, await fromDisk(settling), allSent, await fromDisk(halfSent)]) {
    const vouchers = await pay(restarted, invoice);
    await assert.rejects(receive(bob, invoice, vouchers), { code: "closed" });
    assert.deepEqual([vouchers.length, funds(restarted), bob.balance], [2, { balance: 1, open: 0 }, 7]);
  }
  await buy(unplanned, carol, 1);
});

test("a restored wallet pays all or nothing", async () => {
  const { alice, bob, carol } = await town();
  const [restored, invoice] = [await fromDisk(alice), await newInvoice(bob, 7)];
  alice.records.held.reverse();
  await buy(alice, carol, 3);
  await assert.rejects(pay(restored, invoice), { code: "conflict" });
  assert.deepEqual(paidFor(restored, invoice), []);
  await buy(await fromDisk(restored), bob, 5);
});

test("a payment that fails in part is finished", async (t) => {
  const { alice, bob, carol } = await town();
  const [tablet, invoice] = [await fromDisk(alice), await newInvoice(bob, 7)];
  await loseSignal(t, alice, invoice);
  await buy(tablet, carol, 5);
  await assert.rejects(pay(alice, invoice), { code: "conflict" });
  assert.deepEqual(funds(alice), { balance: 1, open: 0 });
  await assert.rejects(receive(bob, invoice, paidFor(alice, invoice)), { code: "short" });
  await buy(carol, alice, 4);
  await receive(bob, invoice, await pay(alice, invoice));
  assert.deepEqual([alice.balance, bob.balance], [0, 7]);
});

test("a restored till takes no payment again", async () => {
  const { alice, bob, carol } = await town();
  await bob.save();
  const beforeTheInvoice = await fromDisk(bob);
  const invoice = await newInvoice(bob, 7);
  await bob.save();
  const beforeThePayment = await fromDisk(bob);
  const vouchers = await pay(alice, invoice);
  await receive(bob, invoice, vouchers);
  for (const till of [beforeTheInvoice, beforeThePayment, await fromDisk(bob)]) {
    await assert.rejects(receive(till, await newInvoice(till, 7), vouchers), /does not pay this invoice/);
    await assert.rejects(receive(till, invoice, vouchers), { code: "doubtful" });
    assert.equal(till.balance, 7);
  }
  await buy(beforeTheInvoice, carol, 7);
});

test("a bad invoice costs nothing", async () => {
  const { cafe, alice, bob } = await town();
  const [good, zeros] = [await newInvoice(bob, 5), "00".repeat(31)];
  const [unset, smallOrder] = [
    ["", `0000${zeros}`],
    [`00${zeros}`, `01${zeros}`],
  ];
  const noPoint = [`02${zeros}`, `f0${"ff".repeat(30)}7f`, `02${zeros}01`, `04${good.owner}`];
  const outputs = [
    ...[...unset, ...smallOrder, ...noPoint].map((owner) => ({ owner })),
    ...[0, -1, 0.5].map((amount) => ({ amount })),
  ];
  for (const change of outputs) await assert.rejects(issue(cafe, "2", { ...good, ...change }), /a real key|an owner/);
  const lastRounds = [0, 0.5, Number.NaN, good.lastRound + 10_000].map((lastRound) => ({ lastRound }));
  for (const change of [...outputs, ...lastRounds, { amount: 9 }]) {
    await assert.rejects(pay(alice, { ...good, ...change }));
    assert.deepEqual(funds(alice), { balance: 8, open: 0 });
  }
  await pay(alice, { ...good, owner: (await P256OwnerKey.generate()).publicKey });
});

test("a voucher is renewed once", async () => {
  const { cafe, alice } = await town();
  const restored = new Wallet(cafe.mint, newRecords(cafe.key), cafe.path);
  const unspent = alice.records.held.map(({ voucher }) => voucher);
  await assert.rejects(renew(cafe, unspent), /not all surrendered/);
  const invoice = await newInvoice(alice, 8);
  const old = await surrender(alice, invoice);
  const first = await renew(cafe, [...old, ...old]);
  await assert.rejects(renew(restored, old.slice(1)), /renewed already/);
  await receive(alice, invoice, [first, await renew(restored, old.toReversed())]);
  assert.equal(alice.balance, 8);
});

test("a key is the same however it is written", async () => {
  const { alice, bob } = await town();
  for (const write of [(key: string) => key.toUpperCase(), (key: string) => `0x${key}`, (key: string) => `01${key}`]) {
    const invoice = await newInvoice(bob, 1);
    const owner = write(invoice.owner);
    const vouchers = structuredClone(await pay(alice, { ...invoice, owner }));
    for (const output of vouchers[0]?.transfers.at(-1)?.outputs.slice(0, 1) ?? []) output.owner = owner;
    await receive(bob, invoice, vouchers);
    assert.equal((await pay(alice, invoice)).length, 1);
  }
  await pay(alice, { ...(await newInvoice(alice, 1)), owner: alice.owner.toUpperCase() });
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
  await assert.rejects(newInvoice(carol, 2), /ENOENT/);
  await mkdir(folder);
  const [income, expense] = [await newInvoice(carol, 2), await newInvoice(bob, 1)];
  const vouchers = await pay(alice, income);
  await rename(folder, `${folder}-out`);
  await assert.rejects(receive(carol, income, vouchers), /ENOENT/);
  await rename(`${folder}-out`, folder);
  await receive(carol, income, vouchers);
  assert.equal((await fromDisk(carol)).balance, 2);

  await rename(folder, `${folder}-out`);
  await assert.rejects(pay(carol, expense), { code: "unsettled" });
  await rename(`${folder}-out`, folder);
  await assert.rejects(settle(carol), { code: "unsettled" }); // so nothing was sent
  await receive(bob, expense, await pay(carol, expense));
  assert.equal(carol.balance, 1);
});

test("a payment is kept, and is doubtful, whichever sync the till dies in", async (t) => {
  const { alice } = await town();
  const folder = join(local.scratch, "till");
  await mkdir(folder);
  const till = new Wallet(alice.mint, newRecords(OwnerKey.generate()), join(folder, "wallet"));
  const invoice = await newInvoice(till, 7);
  const vouchers = await pay(alice, invoice);
  const handle = await open(folder);
  await handle.close();
  const disks: string[] = [];
  const sync = t.mock.method(Object.getPrototypeOf(handle), "sync", async () => {
    const disk = `${folder}-${disks.length}`;
    disks.push(disk);
    cpSync(folder, disk, { recursive: true });
  });
  await receive(till, invoice, vouchers);
  sync.mock.restore();
  assert(disks.length > 1);
  for (const disk of disks) {
    const restarted = await Wallet.open(alice.mint, join(disk, "wallet"));
    await assert.rejects(receive(restarted, invoice, vouchers), { code: "doubtful" });
    assert.equal(restarted.balance, 7);
  }
});

// The Go example has the same test, which keeps the two to one scheme.
test("the hashes of the scheme", () => {
  const owner = "00".repeat(32);
  const outputs = [2, 3].map((amount) => ({ owner, amount }));
  const holding = next(origin(owner, { serial: "1", amount: 5, transfers: [] }), outputs, 1);
  assert.equal(surrenderPayload(holding, owner), "eabf97da137f0d40c049cdd4aaa08d641552140a7713185724b26f43f995aaf9");
  const wallet = new Wallet({ client, issuer: owner }, newRecords(new OwnerKey(new Uint8Array(32))), "");
  assert.equal(wallet.keyOf(owner).publicKey, "12c5d1781a90cae397cff844c5822b311d9e22fa4f141d2ef25b34bdfd2ee3da");
});
