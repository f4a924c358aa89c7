// Wallets at the limits of a history, of a lapse and of their tokens.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, describe, test } from "node:test";
import { hashOf, stateId } from "../src/node.js";
import { OwnerKey } from "../src/verify/keys.js";
import { Deal } from "../src/voucher/deal.js";
import { encodeVoucher } from "../src/voucher/encode.js";
import { after as output, sourceOf } from "../src/voucher/history.js";
import { MAX_HISTORY, MAX_LEGS, newSeed, verifyVoucher, Wallet } from "../src/voucher/index.js";
import { Keys } from "../src/voucher/keys.js";
import { openInvoice, parseVoucher } from "../src/voucher/parse.js";
import { LocalNetwork } from "./network.js";
import { connect, forge, MemoryStore, pay, townOf } from "./vouchers.js";

const local = await LocalNetwork.init("--round", "500ms", "--replicas", "1");
const client = await connect(local, "all", "--rate", "10000");
const [small, usual, poor, half, slow] = [
  await connect(local, "small", "--rate", "20", "--burst", "8"),
  await connect(local, "usual"),
  await connect(local, "poor", "--quota", "2"),
  await connect(local, "half", "--quota", "34"),
  await connect(local, "slow", "--rate", "2", "--burst", "100"),
];
await local.up();
after(() => {
  for (const each of [client, small, usual, poor, half, slow]) each.close();
  return local.stop();
});
const { person, stranger } = townOf(client);

/** Takes a person's one voucher through deals with other legs, which have aborted, and returns the last refund. */
async function throughAborts(who: Awaited<ReturnType<typeof person>>, lastRound: number, ...others: string[][]) {
  const keys = new Keys(who.seed, client.network.id);
  let h = parseVoucher(await who.wallet.export(who.wallet.vouchers()[0]?.id ?? "")).history;
  const key = new OwnerKey(keys.derive("owner", h.nonce));
  const spends = others.map((ids) => {
    const legs = [h.id, ...ids].map((id) => ({ id, share: 0n }));
    const deal = new Deal({ nonce: h.nonce, lastRound, payee: h.owner, payer: h.owner }, legs);
    const spend = key.sign(client.network.id, sourceOf(h), deal.payload);
    h = output(h, deal, "refund") ?? h;
    return spend;
  });
  await client.spendAll(spends);
  await who.wallet.import(encodeVoucher(h));
  await who.wallet.sync();
  return { keys, h };
}

describe("limits", { concurrency: 3 }, () => {
  test("a quota is named as the cause, and wears no voucher twice", async () => {
    const till = await person(1, 1, 1, 1);
    await assert.rejects(
      (await till.reopen({ client: poor })).redeem(till.terms, "shop"),
      /^VoucherError: aborted.*quota/,
    );
    // The two that came back go alone, where no quota can cut their deals short.
    assert.equal((await (await till.reopen()).redeem(till.terms, "shop")).length, 2 + 1);
  });

  test("sync leaves a phone half of its burst", async () => {
    const phone = await townOf(slow).stranger();
    await phone.issue({ issuer: phone.issuer, text: "EUR", lapses: 0, amount: 1 }, 90);
    await phone.sync();
    const states = Array.from({ length: 40 }, () => hashOf(randomUUID()));
    await slow.prove(states, { giveUp: (why, reason) => why === "rate limited" && !reason.includes("other states") });
  });

  test("a redemption that is half done has not aborted", async () => {
    const bank = await townOf(half).stranger();
    const cent = { issuer: bank.issuer, text: "EUR", lapses: 0, amount: 1 };
    await bank.issue(cent, MAX_LEGS + 4);
    await assert.rejects(bank.redeem(cent, "shop"), /^VoucherError: unsettled: 1 of its deals/);
  });

  test("a damaged batch costs only its own reports", async () => {
    const store = new MemoryStore();
    const bank = await Wallet.open({ client, seed: newSeed(), store });
    const cent = { issuer: bank.issuer, text: "EUR", lapses: 0, amount: 1 };
    await bank.issue(cent);
    const reports = await bank.redeem(cent, "first");
    const [batch = ""] = store.named("i");
    await bank.issue(cent);
    reports.push(...(await bank.redeem(cent, "second")));
    store.records.set(batch, new Uint8Array(40));
    const { redeemed, refused, unissued, damaged } = await bank.tally(cent, reports);
    assert.deepEqual([[...redeemed], refused.get(0)?.code, unissued.size], [[["second", 1n]], "unsettled", 0]);
    assert.match(String(damaged), new RegExp(batch));
  });

  test("a small burst stops nothing", async () => {
    const alice = await person(...Array(12).fill(1));
    const [phone, till] = [await alice.reopen({ client: small }), await townOf(small).stranger()];
    await pay(alice.wallet, await till.invoice(alice.of(1)));
    assert.deepEqual(await alice.settled(phone, till), [11, 1]);
    verifyVoucher(client.verifier, alice.terms.issuer, await till.export(till.vouchers()[0]?.id ?? ""));
  });

  test("a former holder freezes no voucher with proofs that gateways ration", async () => {
    const [seller, holder, entrance] = await Promise.all([person(1), person(1), townOf(usual).stranger()]);
    const [decisive, spends] = [local.fresh(), Array.from({ length: MAX_LEGS - 2 }, () => local.fresh())];
    const beside = spends.map((s) => stateId(s.owner, s.source).replace(/(?<=^.{16}).{32}/, "0".repeat(32)));
    await client.spend(decisive);
    await throughAborts(seller, 2 ** 40, [...beside, stateId(decisive.owner, decisive.source)]);
    await pay(seller.wallet, await holder.wallet.invoice(seller.of(1)));
    await client.spendAll(spends);
    const phone = await holder.reopen({ client: usual });
    const ticket = phone.vouchers().find((v) => v.issuer === seller.terms.issuer);
    verifyVoucher(client.verifier, seller.terms.issuer, await phone.export(ticket?.id ?? ""));
    await pay(phone, await entrance.invoice(seller.of(1)));
  });

  test("a worn voucher pays nobody, and can still be redeemed", async () => {
    const alice = await person(5);
    const madeUp = (length: number) => Array.from({ length }, () => hashOf(randomUUID()));
    const { keys, h } = await throughAborts(alice, 1, ...[30, 31, 31, 31, 31, 31, 31].map(madeUp));
    assert.equal(h.cost, MAX_HISTORY - MAX_LEGS);
    const sale = await (await stranger()).invoice(alice.of(3));
    await assert.rejects(alice.wallet.sign(sale.invoice), { code: "too_large" });
    const forced = await forge(keys, openInvoice(sale.invoice).bill, [h]);
    await assert.rejects(sale.collect(forced), { code: "too_large" });
    assert.equal((await alice.wallet.redeem(alice.terms, "alice")).length, 1);
  });

  test("redeem leaves what comes in meanwhile", async () => {
    const { wallet, issuer, store, of, terms } = await person(5);
    const { put } = store;
    store.put = async (...record) => {
      store.put = put;
      await issuer.issue(of(1));
      await pay(issuer, await wallet.invoice(of(1)));
      return store.put(...record);
    };
    assert.deepEqual([(await wallet.redeem(terms, "shop")).length, wallet.balance(terms)], [1, 1]);
  });
});

test("a till declines a lapsed voucher, and keeps it if it is paid all the same", async (t) => {
  const [bank, till] = [await stranger(), await stranger()];
  const value = { issuer: bank.issuer, text: "Happy hour", lapses: Math.floor(Date.now() / 1000) + 3600, amount: 1 };
  await bank.issue(value);
  const sale = await till.invoice(value);
  const payment = await bank.sign(sale.invoice);
  const clock = t.mock.method(Date, "now", () => value.lapses * 1000);
  await assert.rejects(sale.collect(payment), { code: "lapsed" });
  clock.mock.restore();
  await bank.submit(payment);
  await till.sync();
  assert.equal(till.balance(value), 1);

  const other = await stranger();
  t.mock.method(Date, "now", () => value.lapses * 1000);
  assert.deepEqual(await bank.sign(sale.invoice), payment, "the lapse does not change what was paid");
  await assert.rejects(other.sign(sale.invoice), { code: "lapsed" });
});
