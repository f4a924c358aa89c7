import assert from "node:assert/strict";
import { test } from "node:test";
import { Ledger } from "./ledger.js";
import { MemoryStore, townOf } from "./vouchers.js";

test("syncWith passes while other devices delete and restore a record", async () => {
  const alice = await townOf(new Ledger().client(() => {})).person(5);
  const backup = new MemoryStore(alice.store.records);
  backup.lose("p");
  backup.get = async () => void Reflect.deleteProperty(backup, "get"); // it is gone for the first read alone
  const laptop = await alice.reopen({ store: new MemoryStore() });
  await laptop.syncWith(backup);
  assert.deepEqual([laptop.balance(alice.terms), laptop.upToDate], [5, true]);
});
