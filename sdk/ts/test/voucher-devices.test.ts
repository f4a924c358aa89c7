// Wallets with several devices, a backup, or a store that an earlier release wrote.

import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, describe, test } from "node:test";
import { Client, P256OwnerKey, parseNetwork } from "../src/node.js";
import { encodePayment, encodeVoucher } from "../src/voucher/encode.js";
import { type Sale, Wallet } from "../src/voucher/index.js";
import { Keys } from "../src/voucher/keys.js";
import { parsePayment, parseVoucher } from "../src/voucher/parse.js";
import { LocalNetwork, repository, until } from "./network.js";
import { forge, MemoryStore, pay, townOf } from "./vouchers.js";

const releases = ["release6", "release7"];
const released = (release: string, name: string) => readFile(join(repository, "voucher/testdata", release, name));
const lists = await Promise.all(releases.map((release) => released(release, "spent.csv")));
const spent = lists.flatMap((list) => list.toString().trim().split("\n").slice(1));
const list = join(await mkdtemp(join(tmpdir(), "released-")), "spent.csv");
await writeFile(list, ["owner,source,payload", ...spent].join("\n"));
const genesis = ["--import", list, `--expect-states=${spent.length}`, `--expect-spend=${spent[0]}`];
const local = await LocalNetwork.start("--round", "500ms", "--replicas", "1", ...genesis);
await rm(dirname(list), { recursive: true });
const client = new Client(local.network);
after(() => {
  client.close();
  return local.stop();
});
const { person, stranger } = townOf(client);

/** A person with a backup, and with no receipt from which a voucher could be rebuilt. */
async function backedUp(...amounts: number[]) {
  const [who, server] = [await person(...amounts), new MemoryStore()];
  who.store.lose("p");
  await who.wallet.syncWith(server);
  const restore = async () => {
    const phone = await who.reopen({ store: new MemoryStore() });
    await phone.syncWith(server);
    return phone;
  };
  return { ...who, server, restore };
}

const forgetAll = async (wallet: Wallet) => wallet.forget(await wallet.receipts());

describe("memory, store and backup", { concurrency: 3 }, () => {
  test("a restore that misses records deletes none", async () => {
    const { server, reopen, restore, terms } = await backedUp(5);
    await (await reopen({ store: Object.assign(new MemoryStore(), { list: async () => [] }) })).syncWith(server);
    const { get } = server;
    server.get = async () => undefined;
    await assert.rejects(restore(), /does not return it/);
    server.get = get;
    assert.equal((await restore()).balance(terms), 5);
  });

  test("a spent voucher comes back from neither a backup nor a second device", async () => {
    const alice = await backedUp(5);
    const tablet = await alice.restore();
    await pay(alice.wallet, await (await stranger()).invoice(alice.of(3)));
    await forgetAll(alice.wallet);
    const noSignal = Object.assign(new Client(local.network), { latest: () => Promise.reject(new Error("no signal")) });
    await assert.rejects((await alice.reopen({ client: noSignal })).syncWith(alice.server), /no signal/);
    assert.equal((await alice.reopen()).balance(alice.terms), 2);
    for (const device of [alice.wallet, tablet]) await device.syncWith(alice.server);
    assert.equal(tablet.balance(alice.terms), 2);
  });

  test("takings that the office has redeemed are not counted again", async () => {
    const [alice, till] = await Promise.all([person(5), person(1)]);
    const sale = await till.wallet.invoice(alice.of(5));
    const payment = await alice.wallet.sign(sale.invoice);
    await alice.wallet.submit(payment);
    const office = await till.reopen();
    await office.import(payment);
    await office.redeem(alice.terms, "shop");
    await forgetAll(office);
    await sale.collect(payment);
    assert.deepEqual(await alice.settled(till.wallet), [0]);
  });

  test("what a store lost is written again, from memory or from a receipt", async () => {
    const { wallet, store, reopen, terms, settled } = await person(5);
    const [receipt] = await wallet.receipts();
    assert(receipt);
    for (const mend of [() => wallet.sync(), () => wallet.import(receipt.payment)]) {
      store.lose("v", "p");
      await mend();
      assert.equal((await reopen()).balance(terms), 5);
    }
    store.lose("v");
    await forgetAll(await reopen());
    assert.deepEqual(await settled(await reopen()), [5]);
  });

  test("a restored till has its restatements and its reports, until they are forgotten", async () => {
    const { wallet, issuer, server, restore, terms } = await backedUp(5);
    await wallet.import(await issuer.restate(await wallet.export(wallet.vouchers()[0]?.id ?? "")));
    await wallet.syncWith(server);
    assert.equal((await restore()).vouchers()[0]?.history, 0);
    await wallet.redeem(terms, "shop");
    await wallet.syncWith(server);
    const restored = await restore();
    assert.equal((await restored.receipts())[0]?.redeemedFor, "shop");
    await forgetAll(restored);
    for (const device of [restored, wallet]) await device.syncWith(server);
    assert.deepEqual([await wallet.receipts(), server.named("p")], [[], []]);
  });

  test("an old phone leaves the new one its money", async () => {
    const [alice, chip] = [await person(5), await P256OwnerKey.generate()];
    const sale = await (await alice.reopen({ chip })).invoice(alice.of(5));
    const payment = await alice.wallet.sign(sale.invoice);
    alice.store.fuse = 2;
    await assert.rejects(sale.collect(payment), { code: "unsettled" });
    alice.store.fuse = Infinity;
    await alice.wallet.submit(payment);
    await forgetAll(alice.wallet);
    assert.deepEqual(await alice.settled(alice.wallet, await alice.reopen({ chip })), [0, 5]);
  });

  test("a damaged record is reported, skipped and kept", async () => {
    const { server, reopen, terms } = await backedUp(5, 5);
    const [name = ""] = server.named("v");
    server.records.set(name, Uint8Array.of(1));
    const phone = await reopen({ store: new MemoryStore() });
    await assert.rejects(phone.syncWith(server), { code: "damaged", message: new RegExp(name) });
    const balances = [phone, await reopen({ store: server })].map((w) => w.balance(terms));
    assert.deepEqual([balances, server.records.get(name)], [[5, 5], Uint8Array.of(1)]);
  });

  test("an interrupted issue is finished, by the copy that has its chip", async () => {
    const [bank, chip] = [await person(1), await P256OwnerKey.generate()];
    const value = { ...bank.of(1), issuer: bank.wallet.issuer };
    bank.store.fuse = 6;
    await assert.rejects((await bank.reopen({ chip })).issue(value, 20), /power/);
    bank.store.fuse = Infinity;
    const copies = [bank.wallet, await bank.reopen({ chip })];
    for (const copy of copies) await copy.sync();
    const balances = copies.map((copy) => copy.balance(value));
    assert.deepEqual(balances, [0, 20]);
  });

  // Its network's spends are in this one's genesis, so every deal stands as it did, and the wallets keep their keys.
  for (const release of releases)
    test(`the wallets of ${release} open whole and settle`, async (t) => {
      const { terms, wallets } = JSON.parse((await released(release, "wallets.json")).toString());
      const original = parseNetwork(await released(release, "network.json"));
      const disguised = Object.assign(new Client(local.network), { network: original });
      t.after(() => disguised.close());
      const storeOf = (records: Record<string, string>) =>
        new MemoryStore(Object.entries(records).map(([name, data]) => [name, Buffer.from(data, "base64")]));
      await until("the abandoned swap is over", async () => (await client.latest()).header.round >= 20);
      for (const old of wallets) {
        const [backup, chip] = [storeOf(old.backup), old.chip && (await P256OwnerKey.fromPem(old.chip))];
        // The second is restored from what the first leaves.
        for (const store of [storeOf(old.store), new MemoryStore()]) {
          const wallet = await Wallet.open({ client: disguised, seed: Buffer.from(old.seed, "hex"), store, chip });
          const open = (await wallet.syncWith(backup)) + store.named("o").length + backup.named("o").length;
          const history = wallet.vouchers().reduce((sum, v) => sum + v.history, 0);
          const found = [open, wallet.balance(terms), history, (await wallet.receipts()).length];
          assert.deepEqual(found, [0, old.balance, old.history, old.receipts], old.name);
        }
      }
    });
});

/** Pays with no guard, so that the deal's hash does not cover the bill. */
async function payUnguarded({ wallet, seed }: { wallet: Wallet; seed: Uint8Array }, sale: Sale) {
  const { bill, paid } = parsePayment(await wallet.sign(sale.invoice));
  const payment = await forge(new Keys(seed, client.network.id), bill, paid);
  await sale.collect(payment);
  return parsePayment(payment);
}

describe("one bill, one payment, one receipt", { concurrency: 3 }, () => {
  test("devices with stores of their own that sign at once pay once", async () => {
    const alice = await person(5);
    const devices = [alice.wallet, await alice.reopen({ store: new MemoryStore() })] as const;
    await alice.issuer.issue(alice.of(5));
    await pay(alice.issuer, await devices[1].invoice(alice.of(5)));
    const { invoice } = await (await stranger()).invoice(alice.of(3));
    const ends = devices.map(async (device) => device.submit(await device.sign(invoice)).catch((error) => error.code));
    assert.deepEqual((await Promise.all(ends)).sort(), ["closed", undefined]);
    assert.deepEqual((await alice.settled(...devices)).sort(), [2, 5]);
  });

  test("a second device, a restored one and a forgetful one pay no invoice again", async () => {
    const alice = await backedUp(9);
    const [early, late] = [await alice.reopen(), await alice.reopen()];
    await alice.issuer.issue(alice.of(5));
    await pay(alice.issuer, await alice.wallet.invoice(alice.of(5)));
    const { invoice } = await (await stranger()).invoice(alice.of(5));
    const payment = await alice.wallet.sign(invoice);
    assert.deepEqual(await early.sign(invoice), payment);
    await early.submit(payment);
    await early.syncWith(alice.server);
    for (const device of [late, await alice.restore()]) assert.deepEqual(await device.sign(invoice), payment);
    await forgetAll(early);
    await assert.rejects((await alice.reopen()).sign(invoice), { code: "closed" });
  });

  test("a payment with a voucher moved to its bill gets no receipt", async () => {
    const [alice, till] = [await person(5, 5), await stranger()];
    const p = await payUnguarded(alice, await till.invoice(alice.of(9)));
    const bill = { ...p.bill, price: alice.of(5), goods: 1n, offered: p.paid.slice(1) };
    const relabelled = encodePayment({ ...p, bill, paid: p.paid.slice(0, 1), spends: p.spends.toSpliced(1, 1) });
    await assert.rejects(till.import(relabelled), { code: "foreign" });
  });

  test("an offer that is restated afterwards gets no second receipt", async () => {
    const [buyer, seller] = await Promise.all([person(5), person(1)]);
    const office = await seller.reopen();
    const p = await payUnguarded(buyer, await seller.wallet.offer(seller.of(1), buyer.of(5)));
    const restated = await Promise.all(p.bill.offered.map((h) => seller.issuer.restate(encodeVoucher(h))));
    const offered = restated.map((data) => parseVoucher(data).history);
    await office.import(encodePayment({ ...p, bill: { ...p.bill, offered } }));
    assert.equal(seller.store.named("p").length, 2); // of the goods, and of their sale
  });

  test("an aborted payment is not signed again", async () => {
    const [alice, till] = [await person(5, 3), await stranger()];
    await pay(await alice.reopen(), await till.invoice(alice.of(5)));
    const sale = await till.invoice(alice.of(7));
    const payment = await alice.wallet.sign(sale.invoice);
    await alice.wallet.sync(); // which sees the abort. But the guard is unspent, so another payment could still commit
    for (const w of [alice.wallet, await alice.reopen()])
      await assert.rejects(w.sign(sale.invoice), { code: "unsettled" });
    await forgetAll(alice.wallet);
    await assert.rejects(sale.collect(payment), { code: "aborted" }); // which binds the 3
    await assert.rejects(alice.wallet.sign(sale.invoice), { code: "aborted" });
    assert.deepEqual(await alice.settled(await alice.reopen()), [3]);
  });
});
