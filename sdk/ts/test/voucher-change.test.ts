// What a payer and a payee have after a payment, however keys are written and whenever the power fails.

import assert from "node:assert/strict";
import { fstatSync, readdirSync, readFileSync, rmSync, statSync } from "node:fs";
import { type FileHandle, mkdtemp, open, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { P256OwnerKey } from "../src/node.js";
import { newSeed, Wallet } from "../src/voucher/index.js";
import { folderStore } from "../src/voucher/node.js";
import { Ledger } from "./ledger.js";
import { MemoryStore, pay, townOf } from "./vouchers.js";

test("keys in capitals lose no payment", async () => {
  const client = new Ledger().client(() => {});
  const { person, stranger } = townOf(client);
  const [alice, till] = [await person(10), await stranger()];
  for (const issuer of [alice.terms.issuer.toUpperCase(), `0x${alice.terms.issuer.toUpperCase()}`]) {
    const price = { ...alice.of(1), issuer };
    await pay(alice.wallet, await till.invoice(price));
    const report = await pay(alice.wallet, await till.invoiceTo(price, "SHOP"));
    assert.deepEqual([...(await alice.issuer.tally(price, [report])).redeemed], [["SHOP", 1n]]);
    assert.equal(till.balance(price), till.balance(alice.terms));
  }
  assert.deepEqual(await alice.settled(alice.wallet, till), [6, 2]);

  // A payee's key is text only in a chip. One that the wallet would not know again is refused before it can be paid.
  const key = await P256OwnerKey.generate();
  const chip = { publicKey: key.publicKey.toUpperCase(), sign: key.sign.bind(key) };
  await assert.rejects(Wallet.open({ client, seed: newSeed(), store: new MemoryStore(), chip }), /lower-case/);
});

test("a power cut loses no change", async (t) => {
  const folder = await mkdtemp(join(tmpdir(), "keelstone-ts-"));
  const handle = await open(folder);
  t.after(() => handle.close().then(() => rm(folder, { recursive: true })));
  // A file lasts if it was synced, and then its folder while it had its name. A deletion may last at once.
  const [synced, lasting] = [new Set<number>(), new Map<string, Uint8Array>()];
  const account = () => join(folder, readdirSync(folder)[0] ?? "");
  t.mock.method(Object.getPrototypeOf(handle), "sync", async function (this: FileHandle) {
    const { ino } = fstatSync(this.fd);
    if (ino !== statSync(account()).ino) return void synced.add(ino);
    for (const name of readdirSync(account()).filter((name) => !name.includes("."))) {
      const path = join(account(), name);
      if (synced.has(statSync(path).ino)) lasting.set(name, readFileSync(path));
    }
  });
  const [disk, cuts] = [folderStore(folder), [] as MemoryStore[]];
  const cut = () => void cuts.push(new MemoryStore(lasting));
  const remove: typeof disk.delete = async (_, name) => {
    rmSync(join(account(), name));
    lasting.delete(name);
    cut();
  };

  const { person, stranger } = townOf(new Ledger().client(() => {}));
  const [alice, till] = [await person(10), await stranger()];
  const phone = await alice.reopen({ store: { ...disk, delete: remove } });
  await phone.syncWith(alice.store);
  const sale = await till.invoice(alice.of(3));
  const payment = await phone.sign(sale.invoice);
  cut();
  await sale.collect(payment);
  await phone.wait(payment);
  assert.equal((await alice.reopen({ store: new MemoryStore(lasting) })).balance(alice.terms), 7);
  assert.equal(cuts.length, 3);
  for (const store of cuts) assert.deepEqual(await alice.settled(await alice.reopen({ store })), [7]);
});
