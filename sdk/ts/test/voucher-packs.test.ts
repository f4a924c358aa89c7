// The twin of voucher/packs_test.go.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Keys, newNonce } from "../src/voucher/keys.js";
import { FULL_PACK, isPackable } from "../src/voucher/packs.js";
import { Records } from "../src/voucher/records.js";
import { Shelf } from "../src/voucher/shelf.js";
import { Ledger } from "./ledger.js";
import { MemoryStore, pay, townOf } from "./vouchers.js";

async function scene() {
  const { person, stranger } = townOf(new Ledger().client(() => {}));
  const [alice, all] = [await person(5), [] as string[]];
  const records = new Records(new Keys(alice.seed, alice.client.network.id), alice.store);
  const mark = async (count: number) => {
    for (const receipt of Array.from({ length: count }, () => `p${newNonce()}${newNonce()}`)) {
      all.push(`d${receipt}`);
      await records.markDone(receipt, {});
    }
  };
  const hasAll = async (store: MemoryStore) => {
    const { names } = await new Shelf(records.in(store), {}).list();
    assert.deepEqual([...names].filter(isPackable).sort(), all.sort());
  };
  return { alice, till: await stranger(), backup: new MemoryStore(), mark, hasAll };
}

test("forgotten deals leave a store no larger", async () => {
  const { alice, till } = await scene();
  const recordsAfterATrade = async () => {
    await pay(alice.wallet, await till.invoice(alice.of(1)));
    await alice.wallet.sync();
    await alice.wallet.forget(await alice.wallet.receipts());
    await alice.wallet.sync();
    return alice.store.records.size;
  };
  assert.equal(await recordsAfterATrade(), await recordsAfterATrade());
});

test("devices that pack at once lose no marker", async () => {
  const { alice, backup, mark, hasAll } = await scene();
  await mark(2 * FULL_PACK);
  const device = async (start: number) => {
    const w = await alice.reopen();
    for (let i = start; i < 10; i++) await mark(1 + 20 * i).then(() => w.syncWith(backup).catch(() => {}));
  };
  await Promise.all([0, 1, 2].map(device));
  await alice.wallet.syncWith(backup);
  const restored = new MemoryStore();
  await (await alice.reopen({ store: restored })).syncWith(backup);
  for (const store of [alice.store, backup, restored]) {
    await hasAll(store);
    assert(store.records.size < 25, `${store.records.size} records`);
  }
});

test("a damaged pack stops no payment", async () => {
  const { alice, till, backup, mark, hasAll } = await scene();
  await mark(3);
  await alice.wallet.syncWith(backup);
  for (const name of alice.store.named("f")) alice.store.records.set(name, Uint8Array.of(0));
  const phone = await alice.reopen();
  await pay(phone, await till.invoice(alice.of(1)));
  await assert.rejects(phone.sync(), { code: "damaged" });
  await phone.syncWith(backup);
  assert.deepEqual(await alice.settled(phone), [4]);
  await hasAll(alice.store);
});

test("an unreadable pack stops no payment", async () => {
  const { alice, till, backup, mark, hasAll } = await scene();
  await mark(3);
  await alice.wallet.syncWith(backup);
  const bad = alice.store.records.get(alice.store.named("f")[0] ?? "");
  alice.store.get = async (_account, name) => {
    if (alice.store.records.get(name) === bad) throw new Error("input/output error");
    return alice.store.records.get(name);
  };
  const phone = await alice.reopen();
  await pay(phone, await till.invoice(alice.of(1)));
  await assert.rejects(phone.receipts(), /input\/output error/); // any receipt may be a forgotten one
  await assert.rejects(phone.sync(), /input\/output error/);
  await phone.syncWith(backup);
  await hasAll(alice.store);
});

test("a damaged pack is mended though more was forgotten since", async () => {
  for (const damaged of [0, 1]) {
    const { alice, backup, mark, hasAll } = await scene();
    await mark(3);
    await alice.wallet.syncWith(backup);
    const stores = [alice.store, backup];
    for (const name of backup.named("f")) stores[damaged]?.records.set(name, Uint8Array.of(0));
    await mark(1);
    await alice.wallet.syncWith(backup);
    for (const store of stores) {
      await hasAll(store);
      assert.equal(store.named("f").length, 1);
    }
  }
});
