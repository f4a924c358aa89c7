// The twin of voucher/account_test.go: payments to an account, and what their issuer owes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ZERO_HASH } from "../src/verify/bytes.js";
import { encodeVoucher } from "../src/voucher/encode.js";
import { amountOf, newSeed, parseInvoice, type Value, Wallet } from "../src/voucher/index.js";
import { Keys, newNonce } from "../src/voucher/keys.js";
import { parsePayment } from "../src/voucher/parse.js";
import { Ledger } from "./ledger.js";
import { MemoryStore, pay } from "./vouchers.js";

/** The parties' clocks never reach its lapse: only the rounds' dates do. */
async function town() {
  const [ledger, seed] = [new Ledger(), newSeed()];
  const client = ledger.client(() => {});
  const open = (own = newSeed(), store = new MemoryStore()) => Wallet.open({ client, seed: own, store });
  const store = new MemoryStore();
  const bank = await open(seed, store);
  const terms = { issuer: bank.issuer, text: "EUR", lapses: Math.floor(Date.now() / 1000) + 3600 };
  const of = (amount: number) => amountOf(terms, amount);
  const holder = async (amount: number) => {
    const w = await open();
    await bank.issue(of(amount));
    await pay(bank, await w.invoice(of(amount)));
    return w;
  };
  const payTo = async (payer: Wallet, account: string, price: Value) =>
    pay(payer, await (await open()).invoiceTo(price, account));
  const lapseAt = (round: number) => {
    ledger.dateOf = (asked) => terms.lapses * 1000 - (asked < round ? 1 : 0);
  };
  return { ledger, client, seed, store, open, bank, terms, of, holder, payTo, lapseAt };
}

test("the payment is the report, and a till's other devices know it", async () => {
  const { open, bank, terms, of, holder } = await town();
  const [alice, seed, store] = [await holder(10), newSeed(), new MemoryStore()];
  const till = await open(seed, store);
  await assert.rejects(till.invoiceTo(of(7), ""), { code: "malformed" });
  const sale = await till.invoiceTo(of(7), "Shop 7");
  assert.equal(parseInvoice(sale.invoice).account, "Shop 7");
  await assert.rejects(till.sign(sale.invoice), /its own/);
  const report = await pay(alice, sale);
  assert.deepEqual([await till.sync(), till.balance(terms), alice.balance(terms)], [0, 0, 3]);
  assert.deepEqual([...(await bank.tally(terms, [report, report])).redeemed], [["Shop 7", 7n]]);
  await assert.rejects((await open()).import(report), { code: "foreign" });
  const restored = await open(seed);
  await restored.import(report);
  for (const w of [restored, await open(seed, store)]) {
    const shown = (await w.receipts()).map((r) => [r.paid, r.incoming, r.redeemedFor, r.payment]);
    assert.deepEqual(shown, [[true, true, "Shop 7", report]]);
  }
});

test("no late payment is credited, or gets the goods", async () => {
  const { ledger, open, bank, terms, of, holder, payTo, lapseAt } = await town();
  const [shop, redeemer, passer, holdsBack] = [await open(), await holder(1), await holder(1), await holder(1)];
  const inTime = await payTo(await holder(1), "in time", of(1));
  const sale = await shop.invoiceTo(of(1), "held back");
  const held = await holdsBack.sign(sale.invoice);
  for (const spend of parsePayment(held).spends.slice(0, 1)) ledger.bind(spend); // all but the guard
  lapseAt(ledger.round + 1);
  for (const _ of ["first", "again"]) await assert.rejects(sale.collect(held), { code: "lapsed" });
  await pay(passer, await shop.invoice(of(1)));
  const late = [held, ...(await redeemer.redeem(terms, "redeemed")), ...(await shop.redeem(terms, "passed on"))];
  const t = await bank.tally(terms, [inTime, ...late, ...late]);
  assert.deepEqual([Object.fromEntries(t.redeemed), t.unredeemed.size], [{ "in time": 1n }, 3]);
  assert.deepEqual(Object.fromEntries(t.late), { "held back": 1n, redeemed: 1n, "passed on": 1n });
  assert.deepEqual(
    [...t.refused.values()].map(({ code }) => code),
    Array(6).fill("lapsed"),
  );
});

test("a late payment's receipt is not paid, so it earns no refund", async () => {
  const { ledger, open, of, holder, lapseAt } = await town();
  const [alice, seed, store] = [await holder(3), newSeed(), new MemoryStore()];
  const till = await open(seed, store);
  const sell = () => till.invoiceTo(of(1), "shop");
  const [inTime, collected, imported] = [await sell(), await sell(), await sell()];
  await pay(alice, inTime);
  lapseAt(ledger.round + 1);
  await assert.rejects(pay(alice, collected), { code: "lapsed" });
  await alice.sync();
  const payment = await alice.sign(imported.invoice);
  await alice.submit(payment);
  await till.import(payment);
  const restarted = await open(seed, store);
  await restarted.sync();
  const receipts = await restarted.receipts();
  const shown = Object.fromEntries(receipts.map((r) => [r.sale, r.paid]));
  assert.deepEqual(shown, { [inTime.id]: true, [collected.id]: false, [imported.id]: false });
  await restarted.forget(receipts);
  assert.deepEqual(await restarted.receipts(), []);
});

test("a report whose date cannot be fetched is not credited", async () => {
  const { ledger, bank, terms, of, holder, payTo } = await town();
  const report = await payTo(await holder(1), "shop", of(1));
  ledger.dateOf = () => assert.fail("no gateway has the round");
  const { redeemed, refused } = await bank.tally(terms, [report]);
  assert.deepEqual([redeemed.size, refused.get(0)?.code], [0, "unsettled"]);
});

test("a date that lags credits no late payment", async (t) => {
  const { ledger, seed, open, terms, of, store, holder, payTo } = await town();
  const [first, second] = [await holder(1), await holder(1)];
  const [began, lapsing, newest, never] = [1000, 1060, 1080, Infinity];
  ledger.round = lapsing - 15;
  const early = await payTo(first, "shop", of(1));
  const earlyRound = ledger.round;
  ledger.round = lapsing + 15;
  const late = await payTo(second, "shop", of(1));
  const lateRound = ledger.round;
  ledger.round = newest;
  const trueDate = (round: number) => (terms.lapses + round - lapsing) * 1000;
  t.mock.method(Date, "now", () => trueDate(newest));
  const lagging = (lag: number, until: number) => (round: number) =>
    trueDate(round <= began || round >= until ? round : Math.max(round - lag, began));
  // The rounds stop just before the lapse, and go on with a date that stands still.
  const paused = (until: number) => (round: number) =>
    trueDate(round >= until ? round : lapsing - 10 - Math.max(lateRound - round - 1, 0));
  for (const [dateOf, ...codes] of [
    [trueDate, undefined, "lapsed"],
    [lagging(3600, never), "unsettled", "lapsed"],
    [lagging(3600, newest), undefined, "lapsed"],
    [lagging(25, never), undefined, "lapsed"],
    // Right dates, of rounds that came quicker than their length. The early payment is just in time.
    [(round: number) => trueDate(lapsing - 1) + (round - earlyRound) * 750, undefined, "lapsed"],
    [paused(never), undefined, "unsettled"],
    [paused(newest), undefined, "lapsed"],
  ] as const) {
    ledger.dateOf = dateOf;
    const { refused } = await (await open(seed, store)).tally(terms, [early, late]);
    assert.deepEqual([refused.get(0)?.code, refused.get(1)?.code], codes);
  }
});

test("no money moves that the rounds' dates call lapsed", async () => {
  const { ledger, open, bank, terms, of, lapseAt } = await town();
  // Each call is made by a device that has seen no round yet.
  const person = async () => {
    const [seed, store] = [newSeed(), new MemoryStore()];
    await bank.issue(of(5));
    await pay(bank, await (await open(seed, store)).invoice(of(5)));
    return () => open(seed, store);
  };
  const [alice, bob, till] = [await person(), await person(), await open()];
  const [early, unsigned] = [await till.invoiceTo(of(3), "shop"), await till.invoiceTo(of(3), "shop")];
  const payment = await (await bob()).sign(early.invoice);
  lapseAt(++ledger.round);
  ledger.newestDate = ledger.dateOf(ledger.round);
  const lapsed = { code: "lapsed" };
  await assert.rejects((await open()).invoiceTo(of(3), "shop"), lapsed);
  await assert.rejects((await alice()).offer(of(3), amountOf({ ...terms, lapses: 0 }, 1)), lapsed);
  await assert.rejects((await alice()).sign(unsigned.invoice), lapsed);
  await assert.rejects(early.collect(payment), lapsed);
  await assert.rejects((await alice()).redeem(terms, "shop"), lapsed);
  ledger.round += 100;
  for (const w of [await alice(), await bob()]) assert.deepEqual([await w.sync(), w.balance(terms)], [0, 5]);
});

test("another store's vouchers are set apart", async () => {
  const { seed, open, bank, terms, of, holder } = await town();
  const [shop, elsewhere] = [await holder(50), await open(seed)];
  await elsewhere.issue(of(1_000_000));
  await pay(elsewhere, await shop.invoice(of(1_000_000)));
  const { redeemed, unissued, refused } = await bank.tally(terms, await shop.redeem(terms, "shop"));
  assert.deepEqual([redeemed.get("shop"), unissued.get("shop"), refused.get(0)?.code], [50n, 1_000_000n, "unissued"]);
});

test("no serial is overdrawn by a thief of the seed", async () => {
  const { client, seed, open, bank, terms, of, holder, payTo } = await town();
  const [alice, thief, keys] = [await holder(50), await open(seed), new Keys(seed, client.network.id)];
  const steal = async (account: string, amount: number) => {
    const [serial, nonce] = [alice.vouchers()[0]?.serial ?? "", newNonce()];
    const state = { value: of(amount), serial, owner: keys.receiver(nonce), nonce, origin: ZERO_HASH };
    await thief.import(encodeVoucher(keys.vouchFor(state)));
    return payTo(thief, account, of(amount));
  };
  const reports = [await steal("larger", 51), await payTo(alice, "shop", of(45)), await steal("again", 30)];
  const { redeemed, unissued } = await bank.tally(terms, reports);
  assert.deepEqual(Object.fromEntries(redeemed), { shop: 45n, again: 5n });
  assert.deepEqual(Object.fromEntries(unissued), { larger: 51n, again: 25n });
});
