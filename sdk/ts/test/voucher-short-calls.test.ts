// Calls of `sync` that end before they have done all.

import assert from "node:assert/strict";
import { test } from "node:test";
import { amountOf, newSeed, Wallet } from "../src/voucher/index.js";
import { parsePayment } from "../src/voucher/parse.js";
import { Ledger } from "./ledger.js";
import { MemoryStore } from "./vouchers.js";

const LEGS = 30;

/** A wallet whose `shortSync` runs out of time after eight requests. */
async function hurried(ledger: Ledger, seed: Uint8Array, store: MemoryStore) {
  let [left, stop] = [Infinity, new AbortController()];
  const client = ledger.client(() => {
    if (left-- === 0) stop.abort();
    stop.signal.throwIfAborted();
  });
  const wallet = await Wallet.open({ client, seed, store });
  const shortSync = async () => {
    left = 8;
    await wallet.sync({ signal: stop.signal }).catch(() => {});
    [left, stop] = [Infinity, new AbortController()];
  };
  return { wallet, shortSync };
}

async function town() {
  const [ledger, seed, store] = [new Ledger(), newSeed(), new MemoryStore()];
  const client = ledger.client(() => {});
  const bank = await Wallet.open({ client, seed, store });
  const price = { issuer: bank.issuer, text: "EUR", lapses: 0, amount: LEGS };
  await bank.issue(amountOf(price, 1), LEGS);
  return { ledger, client, bank, seed, store, price };
}

test("short calls store a large committed deal, and until then the wallet is not up to date", async () => {
  const { ledger, bank, price } = await town();
  const { wallet: till, shortSync } = await hurried(ledger, newSeed(), new MemoryStore());
  assert(!till.upToDate);
  await till.sync();
  assert(till.upToDate);
  const sale = await till.invoice(price);
  const payment = await bank.sign(sale.invoice);
  sale.cancel();
  await assert.rejects(sale.collect(payment), { code: "closed" });
  await bank.submit(payment);
  for (let call = 0; call < 12; call++) {
    assert(till.balance(price) === LEGS || !till.upToDate);
    await shortSync();
  }
  assert.equal(till.balance(price), LEGS);
  assert.deepEqual([await till.sync(), till.upToDate], [0, true]);
});

test("short calls rebuild a large deal's refunds from its receipt", async () => {
  const { ledger, client, bank, seed, store, price } = await town();
  const shop = await Wallet.open({ client, seed: newSeed(), store: new MemoryStore() });
  const { spends, bill } = parsePayment(await bank.sign((await shop.invoice(price)).invoice));
  for (const spend of spends.slice(0, LEGS)) ledger.bind(spend); // all but the guard
  ledger.round = bill.lastRound;
  await bank.sync();
  store.lose("v");
  const { wallet, shortSync } = await hurried(ledger, seed, store);
  for (let call = 0; call < 12; call++) {
    assert(wallet.balance(price) === LEGS || !wallet.upToDate);
    await shortSync();
  }
  assert.equal(wallet.balance(price), LEGS);
});
