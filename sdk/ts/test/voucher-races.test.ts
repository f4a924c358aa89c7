import assert from "node:assert/strict";
import { test } from "node:test";
import { Ledger } from "./ledger.js";
import { MemoryStore, pay, townOf } from "./vouchers.js";

test("syncWith passes while other devices delete and restore a record", async () => {
  const alice = await townOf(new Ledger().client(() => {})).person(5);
  const backup = new MemoryStore(alice.store.records);
  backup.lose("p");
  backup.get = async () => void Reflect.deleteProperty(backup, "get"); // it is gone for the first read alone
  const laptop = await alice.reopen({ store: new MemoryStore() });
  await laptop.syncWith(backup);
  assert.deepEqual([laptop.balance(alice.terms), laptop.upToDate], [5, true]);
});

for (const shared of ["store", "backup"]) {
  test(`a sync reads what another device has paid during it, into their ${shared}`, async () => {
    const ledger = new Ledger();
    const client = ledger.client(() => {});
    const town = townOf(client);
    const [alice, shop] = [await town.person(1000), await town.stranger()];
    const sale = await shop.invoice(alice.of(370));
    const slow = ledger.client(() => {});
    slow.latest = async () => {
      slow.latest = client.latest;
      await pay(alice.wallet, sale);
      return client.latest();
    };
    const store = shared === "store" ? alice.store : new MemoryStore(alice.store.records);
    const laptop = await alice.reopen({ client: slow, store });
    await (shared === "store" ? laptop.sync() : laptop.syncWith(alice.store));
    assert.deepEqual([laptop.balance(alice.terms), laptop.upToDate], [630, true]);
  });
}

test("to wait for another device's payment is no sync", async () => {
  const town = townOf(new Ledger().client(() => {}));
  const [alice, shop] = [await town.person(1000), await town.stranger()];
  const [early, late, last] = [await alice.reopen(), await alice.reopen(), await alice.reopen()];
  await alice.settled(late, last);
  const [sale, next] = [await shop.invoice(alice.of(370)), await shop.invoice(alice.of(30))];
  await alice.wallet.sign(sale.invoice);
  await early.sync();
  const payment = await pay(alice.wallet, sale);
  const nextPayment = await alice.wallet.sign(next.invoice);
  await next.collect(nextPayment);
  await last.wait(nextPayment); // it gets the change of a voucher that it never had
  await early.wait(payment); // it gets change that is spent
  await late.wait(payment); // it sees only the receipt
  const all = [early, late, last];
  const wrong = all.filter((w) => w.upToDate && w.balance(alice.terms) !== 600).map((w) => w.balance(alice.terms));
  assert.deepEqual(wrong, []);
  assert.deepEqual(await alice.settled(...all), [600, 600, 600]);
  assert(all.every((w) => w.upToDate));
});
