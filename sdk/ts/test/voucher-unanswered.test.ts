// One lookup that fails, or that is skipped, must not decide the fate of other vouchers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, describe, test } from "node:test";
import { Client, type Hash, P256OwnerKey } from "../src/node.js";
import { parsePayment } from "../src/voucher/parse.js";
import { Priority } from "../src/voucher/priority.js";
import { LocalNetwork, reaches } from "./network.js";
import { connect, hampered, MemoryStore, pay, townOf } from "./vouchers.js";

const local = await LocalNetwork.init("--round", "250ms", "--replicas", "1", "--shards", "2");
const client = await connect(local, "all", "--rate", "10000");
const small = await local.command("token", "add", "small", "--dir", local.dir, "--rate", "10000", "--burst", "4");
await local.up();
after(() => {
  client.close();
  return local.stop();
});
const { person, stranger } = townOf(client);

/** A person who has signed all of so many vouchers of 1 away, to a payee that never collects them. */
async function abandoned(count: number) {
  const alice = await person(...Array(count).fill(1));
  const sale = await (await stranger()).invoice(alice.of(count));
  const data = await alice.wallet.sign(sale.invoice);
  return { ...alice, ...parsePayment(data), sale, data };
}

describe("unanswered", { concurrency: true }, () => {
  test("a withheld proof locks no voucher", async () => {
    const { reopen, terms, deal, data, store } = await abandoned(3);
    const tokenless = hampered(client, (id) => id === deal.ids[0] && "unauthorized").client;
    const phone = await reopen({ client: tokenless });
    const synced = await reopen({ client: tokenless, store: new MemoryStore(store.records) });
    await assert.rejects(phone.wait(data), { code: "aborted" });
    await assert.rejects(synced.sync(), { refusal: "unauthorized" });
    for (const w of [phone, synced, await reopen()]) assert.equal(w.balance(terms), 3);
    await phone.forget(await phone.receipts());
    assert.equal(store.named("a").length, 1, "nothing has proved that the deal owes no refund");
  });

  test("a deal that only a withheld proof decides stays open", async () => {
    const { reopen, terms, deal, data, bill } = await abandoned(1);
    await reaches(client, bill.lastRound);
    const phone = await reopen({ client: hampered(client, (id) => deal.ids.includes(id) && "unauthorized").client });
    await assert.rejects(phone.wait(data), { code: "unsettled" });
    await assert.rejects(phone.sync(), { refusal: "unauthorized" });
    assert.deepEqual([phone.balance(terms), (await phone.receipts()).length], [1, 1]);
  });

  test("a dead shard holds up only its own vouchers", async () => {
    const { reopen, terms, bill, paid, store } = await abandoned(32);
    let isDown = (id: Hash) => id >= "8";
    const live = paid.filter(({ id }) => !isDown(id)).length;
    const line = hampered(client, (id) => isDown(id) && "no quorum");
    const [phone, balances] = [await reopen({ client: line.client, store: new MemoryStore() }), [] as number[]];
    line.onWait = () => {
      balances.push(phone.balance(terms));
      isDown = () => false;
    };
    await reaches(client, bill.lastRound);
    await phone.syncWith(store);
    assert.deepEqual([...balances, phone.balance(terms)], [live, 32]);
  });

  test("a sync that outlasts a dead shard collects its refunds", async () => {
    const { reopen, terms, bill, paid, spends } = await abandoned(2);
    const allButTheGuard = await Promise.all(spends.slice(0, 2).map((spend) => client.spend(spend)));
    for (const { outcome } of allButTheGuard) assert.equal(outcome, "certified");
    let down = paid[0]?.id;
    const line = hampered(client, (id) => id === down && "rate limited", "proofs show other states");
    line.onWait = () => {
      down = undefined;
    };
    await reaches(client, bill.lastRound);
    const phone = await reopen({ client: line.client });
    await phone.sync();
    assert.deepEqual([phone.upToDate, phone.balance(terms)], [true, 2]);
  });

  test("another device forgets no refund that a chip has yet to collect", async () => {
    const [alice, seller, chip] = [await person(1), await person(1), await P256OwnerKey.generate()];
    const [tablet, phone] = [alice.wallet, await alice.reopen({ chip })];
    await pay(tablet, await phone.invoice(alice.of(1)));
    const sale = await seller.wallet.offer(seller.of(1), alice.of(1));
    const { bill, paid, spends } = parsePayment(await phone.sign(sale.invoice));
    for (const spend of spends) assert.equal((await client.spend(spend)).outcome, "certified");
    await reaches(client, bill.lastRound);
    const cutOff = hampered(client, (id) => id === paid[0]?.id && "unauthorized").client;
    await assert.rejects((await alice.reopen({ chip, client: cutOff })).sync());
    await tablet.sync();
    await tablet.forget(await tablet.receipts());
    await tablet.sync();
    assert.deepEqual([await alice.settled(await alice.reopen({ chip })), alice.store.named("a")], [[1], []]);
  });

  test("an old open record brings no spent change back", async () => {
    const [{ wallet, reopen, of, store }, shop, backup] = [await person(1000), await stranger(), new MemoryStore()];
    const sale = await shop.invoice(of(100));
    const payment = await wallet.sign(sale.invoice);
    await wallet.syncWith(backup);
    backup.lose("v", "p");
    await sale.collect(payment);
    await wallet.wait(payment);
    await pay(wallet, await shop.invoice(of(900)));
    await wallet.sync();
    await wallet.forget(await wallet.receipts());
    const written: string[] = [];
    store.put = (account, name, data) => {
      written.push(name.charAt(0));
      return MemoryStore.prototype.put.call(store, account, name, data);
    };
    await (await reopen()).syncWith(backup);
    assert(!written.includes("v"), "a spent voucher is stored again");
  });

  test("a rationed proof holds up no other voucher", async () => {
    const { wallet, reopen, terms, of, store } = await person(1, 10, 10, 10);
    const rationed = wallet.vouchers().find((v) => v.amount === 1)?.id;
    const line = hampered(client, (id) => id === rationed && "rate limited", "proofs show other states");
    const tablet = await reopen({ client: line.client, store: new MemoryStore(store.records) });
    await pay(wallet, await (await stranger()).invoice(of(30)));
    await assert.rejects(tablet.sync(), { refusal: "rate limited" });
    assert.equal(tablet.balance(terms), 1);
  });

  test("with no gateway, what has left a store is kept and not counted", async () => {
    const [{ wallet, reopen, terms, of, store, settled }, line] = [await person(10, 5), hampered(client)];
    const laptop = await reopen({ client: line.client });
    await pay(wallet, await (await stranger()).invoice(of(10)));
    store.lose("v", "p");
    line.offline = true;
    await assert.rejects(laptop.sync());
    const tablet = await reopen();
    assert.deepEqual([tablet.balance(terms), await settled(tablet), store.named("u")], [0, [5], []]);
  });

  test("sync gives way to a sale that the token's rate holds up", async () => {
    const [alice, shop] = [await person(1), await person(1)];
    const [held, asked] = [shop.wallet.vouchers()[0]?.id, { sale: 0, sync: 0 }];
    let syncing: Promise<number> | undefined;
    const line = hampered(client, (id) => {
      asked[id === held ? "sync" : "sale"] ||= performance.now();
      if (syncing) return false;
      syncing = till.sync();
      return "rate limited";
    });
    const till = await shop.reopen({ client: line.client });
    await pay(alice.wallet, await till.invoice(alice.of(1)));
    await syncing;
    assert(asked.sync - asked.sale >= 5000); // which a slow machine only lengthens
  });

  test("a small burst is found without waiting for a dead gateway", async (t) => {
    let proofs = 0;
    const dead = createServer((request) => {
      if (request.url?.endsWith("/Prove")) proofs++;
      request.destroy();
    });
    await once(dead.listen(0, "127.0.0.1"), "listening");
    const gateways = [local.network.gateways[0] ?? "", `http://127.0.0.1:${(dead.address() as AddressInfo).port}`];
    const limited = new Client(local.network, { token: String(small.token), gateways });
    t.after(() => [limited.close(), dead.close()]);
    const alice = await person(...Array(9).fill(1));
    assert.deepEqual([await alice.settled(await alice.reopen({ client: limited })), proofs], [[9], 0]);
  });
});

test("sync does not give way to its own lookups", async (t) => {
  const { reopen, bill } = await abandoned(1);
  await reaches(client, bill.lastRound);
  let refusals = 1;
  const phone = await reopen({ client: hampered(client, () => refusals-- > 0 && "rate limited").client });
  const { mock } = t.mock.method(Priority.prototype, "holdsBack");
  assert.equal(await phone.sync(), 0);
  assert(refusals < 0 && mock.calls.length > 0 && mock.calls.every((call) => !call.result));
});
