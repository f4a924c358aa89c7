// Wallets on a real network of two shards. The scenes run side by side, as they mostly wait for rounds.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, describe, test } from "node:test";
import { Client, fromHex, NeedsRefreshError, OwnerKey, P256OwnerKey, toHex, UnknownEpochError } from "../src/node.js";
import { encodeCheckpoint } from "../src/verify/checkpoint.js";
import { Deal } from "../src/voucher/deal.js";
import { encodeInvoice, encodePayment } from "../src/voucher/encode.js";
import { type History, after as output } from "../src/voucher/history.js";
import {
  amountOf,
  httpStore,
  MAX_SIZE,
  newSeed,
  parseInvoice,
  type Sale,
  sameValue,
  type Value,
  verifyVoucher,
  Wallet,
} from "../src/voucher/index.js";
import { Keys } from "../src/voucher/keys.js";
import { folderStore, seedFile } from "../src/voucher/node.js";
import { openInvoice, parsePayment } from "../src/voucher/parse.js";
import { plan } from "../src/voucher/payment.js";
import { LocalNetwork, repository, run, until } from "./network.js";
import { MemoryStore, pay, townOf } from "./vouchers.js";

const local = await LocalNetwork.init("--round", "250ms", "--shards", "2", "--replicas", "1");
const peerProgram = join(local.scratch, "voucherpeer");
await run("go", ["build", "-o", peerProgram, "./test/voucherpeer"], { cwd: repository });
await local.up();
const client = new Client(local.network);
after(() => {
  client.close();
  return local.stop();
});

const bank = await Wallet.open({ client, seed: newSeed(), store: new MemoryStore() });
const euro = { issuer: bank.issuer, text: "EUR", lapses: 0 };
const euros = (amount: number) => amountOf(euro, amount);
const ticket = { ...euro, text: "\ufeffOpéra", lapses: Math.floor(Date.now() / 1000) + 3600, amount: 1 };

const { person, stranger } = townOf(client);

describe("wallets", { concurrency: 3 }, () => {
  test("an abandoned swap is never made, and the buyer's bound voucher comes back", async () => {
    const [buyer, seller] = await Promise.all([person(10), person(1)]);
    const sale = await seller.wallet.offer(seller.of(1), buyer.of(8));
    const payment = await buyer.wallet.sign(sale.invoice);
    assert.deepEqual([await buyer.wallet.sync(), buyer.wallet.balance(buyer.terms)], [1, 0]);
    await assert.rejects(buyer.wallet.submit(payment), { code: "aborted" });
    await assert.rejects(sale.collect(payment), { code: "aborted" });
    assert.deepEqual(await seller.settled(seller.wallet), [1]);
    assert.equal(buyer.wallet.vouchers()[0]?.history, 1 + 2);
    await pay(buyer.wallet, await seller.wallet.invoice(buyer.of(10)));
  });

  test("ten vouchers pay in one deal, and the seed and the store restore the change", async () => {
    const [alice, shop] = [await person(...Array(10).fill(10)), await stranger()];
    assert.equal(parsePayment(await pay(alice.wallet, await shop.invoice(alice.of(97)))).deal.vouchers, 10);
    assert.deepEqual(await alice.settled(await alice.reopen(), shop), [3, 97]);
    await assert.rejects(alice.wallet.sign((await shop.invoice(alice.of(4))).invoice), { code: "funds" });
  });

  test("a stale voucher spoils no other", async () => {
    const [alice, shop] = [await person(20, 10, 9), await stranger()];
    const stale = await alice.reopen({ store: new MemoryStore(alice.store.records) });
    await pay(alice.wallet, await shop.invoice(alice.of(10)));
    await assert.rejects(pay(stale, await shop.invoice(alice.of(30))), { code: "aborted" });
    assert.deepEqual(await alice.settled(stale, shop), [29, 10]);
    await pay(stale, await shop.invoice(alice.of(29)));
  });

  test("a sale is paid once, and a payment that it declines is not lost", async () => {
    const [alice, shop] = [await person(5, 5, 5), await stranger()];
    const sale = await shop.invoice(alice.of(5));
    const tap = async () => sale.collect(await alice.wallet.sign(sale.invoice));
    const taps = await Promise.all([tap(), tap(), tap()].map((t) => t.catch((error) => error.code)));
    assert.deepEqual(taps.sort(), ["closed", "closed", undefined]);
    assert.deepEqual(await alice.settled(alice.wallet), [10]);
    const [receipt] = await shop.receipts();
    assert(receipt?.sale === sale.id && receipt.paid && receipt.incoming);
    assert.deepEqual(await (await alice.reopen()).sign(sale.invoice), receipt.payment);
    await assert.rejects((await shop.invoice(alice.of(5))).collect(receipt.payment), { code: "foreign" });
    await shop.forget([receipt]);
    assert.deepEqual(await shop.receipts(), []);

    const cancelled = await shop.invoice(alice.of(5));
    cancelled.cancel();
    const payment = await alice.wallet.sign(cancelled.invoice);
    await assert.rejects(cancelled.collect(payment), { code: "closed" });
    await alice.wallet.submit(payment);
    assert.deepEqual(await alice.settled(alice.wallet, shop), [5, 10]);
  });

  test("a declined payment, for which a refund is owed, never gets the goods", async () => {
    const [alice, store] = [await person(3, 2), new MemoryStore()];
    const shop = await Wallet.open({ client, seed: newSeed(), store });
    const stale = await alice.reopen({ store: new MemoryStore(alice.store.records) });
    await pay(alice.wallet, await shop.invoice(alice.of(3))); // with both spent, the till would not store the payment
    await alice.issuer.issue(alice.of(5));
    const sale = await shop.invoice(alice.of(5));
    const [dud, declined] = [await stale.sign(sale.invoice), await alice.issuer.sign(sale.invoice)];
    store.fuse = 0; // which keeps the sale busy
    await assert.rejects(sale.collect(dud), { code: "unsettled" });
    store.fuse = Infinity;
    await assert.rejects(sale.collect(declined), { code: "closed" });
    await assert.rejects(sale.collect(dud), { code: "aborted" });
    await assert.rejects(sale.collect(declined), { code: "closed" });
  });

  test("nobody buys a ticket whose history might then be too long to use", async () => {
    const [buyer, seller] = await Promise.all([person(1), person(1)]);
    const { bill, checkpoint } = openInvoice((await seller.wallet.offer(seller.of(1), buyer.of(1))).invoice);
    const sign = (cost: number) => {
      let [h] = bill.offered;
      while (h && h.cost < cost)
        h = output(h, new Deal({ ...bill, payer: h.owner }, [{ id: h.id, share: 0n }]), "refund");
      assert(h);
      return buyer.wallet.sign(encodeInvoice({ ...bill, offered: [h] }, checkpoint));
    };
    await assert.rejects(sign(192), { code: "counterfeit" }); // short enough to be looked up
    await assert.rejects(sign(193), { code: "too_large" });
  });

  test("answers from before a deal make no voucher counterfeit", async (t) => {
    const lagging = new Client(local.network, { maxAgeMs: 3_600_000 });
    t.after(() => lagging.close());
    const open = () => Wallet.open({ client: lagging, seed: newSeed(), store: new MemoryStore() });
    const [issuer, alice, shop] = [await stranger(), await open(), await open()];
    const five = amountOf({ ...euro, issuer: issuer.issuer }, 5);
    await issuer.issue(five);
    const gift = await alice.invoice(five);
    const old = await client.prove(parsePayment(await issuer.sign(gift.invoice)).deal.ids);
    await pay(issuer, gift);
    lagging.prove = async (ids, options) => (options?.confirmed ? client.prove(ids, options) : old);
    const exported = await alice.export(alice.vouchers()[0]?.id ?? "");
    verifyVoucher(client.verifier, issuer.issuer, exported);
    const sale = await shop.invoice(five);
    await sale.collect(await alice.sign(sale.invoice));
    assert.equal(shop.balance(five), 5);
  });

  test("spent change does not come back with an old store", async () => {
    const [alice, shop] = [await person(10), await stranger()];
    const payment = await alice.wallet.sign((await shop.invoice(alice.of(3))).invoice);
    const restored = await alice.reopen({ store: new MemoryStore(alice.store.records) });
    await alice.wallet.submit(payment);
    await pay(alice.wallet, await shop.invoice(alice.of(7)));
    await restored.wait(payment);
    assert.deepEqual(await alice.settled(restored), [0]);
  });

  test("a wallet that dies at each write loses nothing", async () => {
    const [alice, shop] = [await person(10), await stranger()];
    const sale = await shop.invoice(alice.of(3));
    alice.store.fuse = 1;
    await assert.rejects(alice.wallet.sign(sale.invoice), /power/);
    alice.store.fuse = Infinity;
    await sale.collect(await alice.wallet.sign(sale.invoice));
    for (let fuse = 1; fuse <= 8; fuse++) {
      const store = Object.assign(new MemoryStore(alice.store.records), { fuse });
      await assert.rejects((await alice.reopen({ store })).sync(), /power/);
      assert.deepEqual(await alice.settled(await alice.reopen({ store: new MemoryStore(store.records) })), [7]);
    }
  });

  test("a second store and the other party's receipt restore a phone", async () => {
    const [alice, shop, backup] = [await person(10), await stranger(), new MemoryStore()];
    await alice.wallet.syncWith(backup);
    const payment = await pay(alice.wallet, await shop.invoice(alice.of(3)));
    const restored = await alice.reopen({ store: new MemoryStore() });
    await restored.syncWith(backup);
    assert.deepEqual([restored.balance(alice.terms), [...backup.records.keys()].map((name) => name[0])], [0, ["p"]]);
    await restored.import(payment);
    await restored.syncWith(backup);
    assert.deepEqual(await alice.settled(await alice.reopen({ store: backup })), [7]);
  });

  test("a deal that settles during a backup is in it", async () => {
    const [alice, shop, backup] = [await person(10), await stranger(), new MemoryStore()];
    const payment = await alice.wallet.sign((await shop.invoice(alice.of(3))).invoice);
    const [list, listings] = [backup.list.bind(backup), [async () => {}, () => alice.wallet.submit(payment)]];
    backup.list = async () => (await listings.shift()?.()) ?? list();
    await alice.wallet.syncWith(backup);
    assert.deepEqual(await alice.settled(await alice.reopen({ store: backup })), [7]);
  });

  test("a chip owns the change, and the seed still gets its own refunds", async () => {
    const [alice, shop, chip] = [await person(20, 10), await stranger(), await P256OwnerKey.generate()];
    const [phone, stale] = [await alice.reopen({ chip }), await alice.reopen({ chip })];
    const sale = await shop.invoice(alice.of(6));
    await sale.collect(await phone.sign(sale.invoice));
    await assert.rejects(pay(stale, await shop.invoice(alice.of(30))), { code: "aborted" });
    assert.deepEqual(await alice.settled(await alice.reopen(), phone), [20, 24]);
    await pay(phone, await shop.invoice(alice.of(24)));
  });

  test("cheats get no goods", async () => {
    const [alice, shop] = [await person(10, 10), await stranger()];
    const keys = new Keys(alice.seed, client.network.id);
    const offer = async (voucher: History | undefined) => {
      assert(voucher);
      const sale = await shop.invoice(voucher.value);
      const { bill } = openInvoice(sale.invoice);
      const deal = plan(bill, keys.receiver(bill.nonce), [voucher]);
      const spends = await keys.signLegs(deal, [{ ...voucher, owner: keys.receiver(voucher.nonce) }]);
      await assert.rejects(sale.collect(encodePayment({ bill, deal, paid: [voucher], spends })), {
        code: "counterfeit",
      });
    };
    const unsent = parsePayment(await alice.wallet.sign((await shop.invoice(alice.of(1))).invoice));
    for (const h of unsent.paid) {
      await offer(output(h, unsent.deal, "payer"));
      await offer(keys.vouchFor({ ...h, value: alice.of(99) }));
    }
    const [report] = await alice.wallet.redeem(alice.terms, "alice");
    assert(report);
    const { deal, paid } = parsePayment(report);
    for (const side of ["refund", "payee"] as const) await offer(paid[0] && output(paid[0], deal, side));
  });

  test("a ticket is resold, verified offline and restated, and its price is redeemed", async () => {
    const [alice, bob] = [await person(30, 30), await stranger()];
    await bank.issue(ticket);
    await pay(bank, await bob.invoice(ticket));
    const sale = await bob.offer(ticket, alice.of(40));
    assert(sameValue(parseInvoice(sale.invoice).goods, ticket) && bob.vouchers()[0]?.locked);
    const payment = await pay(alice.wallet, sale);
    const held = () => alice.wallet.vouchers().find((v) => sameValue(v, ticket));
    const exported = await alice.wallet.export(held()?.id ?? "");
    assert.equal(verifyVoucher(client.verifier, bank.issuer, exported).history, 4);
    await alice.wallet.import(await bank.restate(exported));
    assert.equal(held()?.history, 0);

    const reports = await bob.redeem(alice.terms, "bøb");
    const { redeemed, unredeemed, refused } = await alice.issuer.tally(alice.terms, [payment, ...reports, ...reports]);
    assert.deepEqual([[...redeemed], [...unredeemed.values()], [...refused.keys()]], [[["bøb", 40n]], [20], [0]]);
  });

  test("bad input is refused", async () => {
    for (const bad of [{ amount: 1.5 }, { amount: 0 }, { lapses: Date.now() }, { text: "\ud800" }, { issuer: "" }]) {
      await assert.rejects(bank.invoice({ ...ticket, ...bad }), { code: "malformed" });
    }
    await assert.rejects(bank.invoice({ ...ticket, lapses: 1 }), { code: "lapsed" });
    for (const name of ["", "x".repeat(33), "a\0"])
      await assert.rejects(bank.redeem(euro, name), { code: "malformed" });
    await assert.rejects(bank.sign((await bank.invoice(euros(1))).invoice), /its own/);
    const store = httpStore(`${client.network.gateways[0]}/no-store-here`);
    await assert.rejects(Wallet.open({ client, seed: newSeed(), store }), /working wallet store/);
    const [path, seed] = [join(local.scratch, "typed.seed"), newSeed()];
    await writeFile(path, `\ufeff ${toHex(seed).toUpperCase()}\r\n`);
    assert.deepEqual(await seedFile(path), seed);
  });

  test("a store's answer is bounded, with or without streams", async () => {
    const get = (response: unknown) => httpStore("/", { fetch: async () => response as Response }).get("a", "b");
    const binary = { headers: { "Content-Type": "application/octet-stream" } };
    const largest = new Uint8Array(MAX_SIZE + 28);
    assert.equal((await get(new Response(largest, binary)))?.length, largest.length);
    let left = 100;
    const long = new ReadableStream({ pull: (out) => (left-- > 0 ? out.enqueue(largest) : out.close()) });
    await assert.rejects(get(new Response(long, binary)), /too large/);
    assert(left > 90);
    const { status, headers } = new Response(null, binary);
    const arrayBuffer = async () => new ArrayBuffer(largest.length + 1);
    await assert.rejects(get({ status, headers, arrayBuffer }), /too large/);
  });

  test("Go and TypeScript pay each other, and open each other's stores", async (t) => {
    const [seedPath, folder] = [join(local.scratch, "go.seed"), join(local.scratch, "store")];
    const seed = await seedFile(seedPath);
    const peer = spawn(peerProgram, [local.file, seedPath, folder], { stdio: ["pipe", "pipe", "inherit"] });
    t.after(() => peer.kill());
    const lines = createInterface(peer.stdout)[Symbol.asyncIterator]();
    const hear = async () => JSON.parse((await lines.next()).value);
    const go = (order: string, value?: Value, data?: Uint8Array) => {
      peer.stdin.write(`${JSON.stringify({ do: order, value, data: data && toHex(data) })}\n`);
      return hear();
    };
    const [issuer, url] = await hear();
    const pounds: Value = await go("issue", { issuer, text: "£", lapses: 0, amount: 50 });

    const alice = await Wallet.open({ client, seed: newSeed(), store: httpStore(url) });
    const sale = await alice.invoice(amountOf(pounds, 30));
    await sale.collect(fromHex(await go("sign", undefined, sale.invoice)));
    const invoice = fromHex(await go("invoice", amountOf(pounds, 12)));
    const payment = await alice.sign(invoice);
    assert.equal(await go("collect", undefined, payment), parseInvoice(invoice).sale);
    await alice.wait(payment);
    assert.deepEqual([alice.balance(pounds), await go("balance", pounds)], [18, 32]);

    const seat = { ...ticket, issuer: alice.issuer };
    await alice.issue(seat);
    const swap = await alice.offer(seat, amountOf(pounds, 25));
    await swap.collect(fromHex(await go("sign", undefined, swap.invoice)));
    // Go has left that deal open. A copy in TypeScript settles it, and spends from it, and Go reads what it wrote.
    const copy = await Wallet.open({ client, seed, store: folderStore(folder) });
    await copy.sync();
    await pay(copy, await alice.invoice(amountOf(pounds, 2)));
    assert.deepEqual([await go("balance", pounds), await go("balance", seat)], [5, 1]);
    assert.deepEqual((await Wallet.open({ client, seed, store: httpStore(url) })).vouchers(), copy.vouchers());

    for (const { id } of alice.vouchers())
      await alice.import(fromHex(await go("restate", undefined, await alice.export(id))));
    assert(alice.vouchers().every((v) => v.history === 0));
    assert.deepEqual(await go("tally", pounds, (await alice.redeem(pounds, "alice"))[0]), { alice: 45 });

    const lapsing: Value = await go("issue", { ...pounds, lapses: ticket.lapses });
    const direct = await alice.invoiceTo(amountOf(lapsing, 20), "alice");
    const report = fromHex(await go("sign", undefined, direct.invoice));
    await direct.collect(report);
    assert.deepEqual(await go("check", undefined, report), [direct.id, "alice", 20]);
    const own = { ...ticket, issuer: alice.issuer, text: "Gift" };
    await alice.issue(own);
    const toGo = await alice.sign(fromHex(await go("invoice to", own)));
    await go("collect", undefined, toGo);
    assert.deepEqual([...(await alice.tally(own, [toGo])).redeemed], [["Go's shop", 1n]]);
  });
});

test("sales outlast a change of committee", async (t) => {
  const [early, informed, asleep, shop] = await Promise.all([person(5), person(5), person(5), stranger()]);
  const behind = new Client(local.network);
  t.after(() => behind.close());
  const newcomer = OwnerKey.generate();
  const checkpointOf = (sale: Sale) => openInvoice(sale.invoice).checkpoint;
  const change = ["--seat", "0", "--public-key", newcomer.publicKey];
  const folder = (seat: number) => join(local.dir, `certifier-${seat}`);
  await Promise.all([1, 2, 3, 4, 5, 6].map((seat) => local.command("certifier", "approve", ...change, folder(seat))));
  let shown = await shop.invoice(informed.of(4));
  while (checkpointOf(shown).votes[0]?.seat !== 0) shown = await shop.invoice(informed.of(4));

  await local.command("certifier", "replace", "--dir", local.dir, ...change);
  await writeFile(join(folder(0), "node.key"), newcomer.toPem(), { mode: 0o600 });
  const signed = await shop.invoice(early.of(4));
  const payment = await early.wallet.sign(signed.invoice);
  assert.equal(checkpointOf(signed).header.epoch, 0);
  local.restart("certifier-0");
  await until("the new committee", async () => (await client.latest()).header.epoch === 1);

  assert.throws(() => client.verifier.checkpoint(encodeCheckpoint(checkpointOf(shown))), NeedsRefreshError);
  await signed.collect(payment);
  await informed.wallet.sign(shown.invoice); // it is too old by now to be sure of a commit
  const fresh = await shop.invoice(asleep.of(4));
  assert.throws(() => behind.verifier.checkpoint(encodeCheckpoint(checkpointOf(fresh))), UnknownEpochError);
  await pay(await asleep.reopen({ client: behind }), fresh);
  for (const { wallet, settled } of [early, asleep]) assert.deepEqual(await settled(wallet, shop), [1, 4]);
});
