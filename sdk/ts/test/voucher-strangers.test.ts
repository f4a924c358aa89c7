// The twin of voucher/strangers_test.go: what a stranger can make a till keep is bounded.

import assert from "node:assert/strict";
import { test } from "node:test";
import { P256OwnerKey } from "../src/node.js";
import { after, type History } from "../src/voucher/history.js";
import { amountOf, newSeed, type Sale, Wallet } from "../src/voucher/index.js";
import { Keys } from "../src/voucher/keys.js";
import { openInvoice, parsePayment } from "../src/voucher/parse.js";
import { MAX_PAYMENTS } from "../src/voucher/sale.js";
import { Ledger } from "./ledger.js";
import { forge, MemoryStore, pay, townOf } from "./vouchers.js";

/** A cheat that has spent a voucher of 5 and still has one of 1, and a till with a ticket. */
async function scene() {
  const ledger = new Ledger();
  const client = ledger.client(() => {});
  const { person, stranger } = townOf(client);
  const [cheat, store] = [await person(5, 1), new MemoryStore()];
  const stale = await cheat.reopen({ store: new MemoryStore(cheat.store.records) });
  const unsent = await (await stranger()).invoice(cheat.of(6));
  const copy = await cheat.reopen({ store: new MemoryStore(cheat.store.records) });
  const [spent, live] = parsePayment(await copy.sign(unsent.invoice)).paid;
  assert(spent && live);
  await pay(cheat.wallet, await (await stranger()).invoice(cheat.of(5)));
  const config = { client, seed: newSeed(), store };
  const till = await Wallet.open(config);
  const ticket = { issuer: till.issuer, text: "The final", lapses: 0, amount: 1 };
  await till.issue(ticket);
  const before = store.records.size;
  /** One of any number of true payments of a sale, which differ in the payer's key. */
  const variant = async (sale: Sale, ...paid: History[]) =>
    forge(new Keys(cheat.seed, client.network.id, await P256OwnerKey.generate()), openInvoice(sale.invoice).bill, paid);
  return { ledger, cheat, stale, spent, live, till, config, ticket, variant, left: () => store.records.size - before };
}

test("spent vouchers leave nothing, and spoil no sale", async () => {
  const { cheat, spent, till, ticket, variant, left } = await scene();
  const [sale, offer] = [await till.invoice(spent.value), await till.offer(ticket, spent.value)];
  for (let i = 0; i <= MAX_PAYMENTS; i++) {
    const cancelled = await till.invoice(spent.value);
    cancelled.cancel();
    await assert.rejects(cancelled.collect(await variant(cancelled, spent)), { code: "closed" });
    for (const s of [sale, offer]) await assert.rejects(s.collect(await variant(s, spent)), { code: "aborted" });
  }
  assert.equal(left(), 0);
  await cheat.issuer.issue(spent.value, 2);
  for (const s of [sale, offer]) await pay(cheat.issuer, s);
});

test("a live voucher leaves few records, from which its owner gets its refund", async () => {
  const { cheat, spent, live, till, variant, left } = await scene();
  const sale = await till.invoice(cheat.of(6));
  for (let i = 0, h = live; i < 2 * MAX_PAYMENTS; i++) {
    const payment = await variant(sale, spent, h);
    await assert.rejects(sale.collect(payment), { code: i < MAX_PAYMENTS ? "aborted" : "closed" });
    if (i < MAX_PAYMENTS) h = after(h, parsePayment(payment).deal, "refund") ?? h;
  }
  assert.equal(left(), MAX_PAYMENTS);
  for (const { payment } of await till.receipts()) await cheat.wallet.import(payment);
  assert.deepEqual(await cheat.settled(cheat.wallet), [1]);
});

test("a payment past the bound is kept only if it commits", async () => {
  const { cheat, live, till, config, variant, left } = await scene();
  const sale = await till.invoice(live.value);
  sale.cancel();
  const decline = async (payment: Uint8Array) => assert.rejects(sale.collect(payment), { code: "closed" });
  for (let i = 0; i < MAX_PAYMENTS; i++) await decline(await variant(sale, live));
  await cheat.issuer.issue(amountOf(live.value, 1));
  const payment = await cheat.issuer.sign(sale.invoice);
  await cheat.issuer.submit(payment);
  await decline(payment);
  await decline(await variant(sale, live));
  assert.equal(left(), MAX_PAYMENTS + 1);
  assert.deepEqual(await cheat.settled(await Wallet.open(config)), [1]);
});

test("imports that give nothing leave nothing", async () => {
  const { ledger, spent, till, ticket, variant, left } = await scene();
  const [sale, offer] = [await till.invoice(spent.value), await till.offer(ticket, spent.value)];
  ledger.round = openInvoice(offer.invoice).bill.lastRound;
  for (const s of [sale, offer]) await till.import(await variant(s, spent));
  assert.equal(left(), 0);
});

test("a stale phone soon hears of its abort", async () => {
  const { ledger, stale, spent, till } = await scene();
  const sale = await till.invoice(spent.value);
  const [payment, began] = [await stale.sign(sale.invoice), ledger.round];
  await assert.rejects(sale.collect(payment), { code: "aborted" });
  await assert.rejects(stale.wait(payment), { code: "aborted" });
  assert(ledger.round < began + 5);
});

test("many sales leave one receipt for each refund", async () => {
  const { cheat, spent, live, till, config, variant, left } = await scene();
  const server = new MemoryStore();
  for (let burst = 0, h = live; burst < 4; burst++) {
    const sales = await Promise.all([1, 2, 3].map(() => till.invoice(cheat.of(6))));
    const payments = await Promise.all(sales.map((sale) => variant(sale, spent, h)));
    for (const [i, payment] of payments.entries())
      await assert.rejects(sales[i]?.collect(payment) as Promise<void>, { code: "aborted" });
    h = after(h, parsePayment(payments[0] as Uint8Array).deal, "refund") ?? h;
    for (const [name, data] of config.store.records) server.records.set(name, data);
    await till.sync();
    await till.syncWith(server);
  }
  const restarted = await Wallet.open(config);
  await restarted.syncWith(server);
  assert.deepEqual([left(), server.named("a").length], [1, 1]);
  for (const { payment } of await restarted.receipts()) await cheat.wallet.import(payment);
  assert.deepEqual(await cheat.settled(cheat.wallet), [1]);
});
