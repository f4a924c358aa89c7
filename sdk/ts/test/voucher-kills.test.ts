// The twin of voucher/kills_test.go. Each story is played once for each of its kill points: one before every store call,
// and one after every write. SEED chooses the prices, and the order in which devices sync after a death.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { P256OwnerKey } from "../src/node.js";
import { hasCode } from "../src/voucher/errors.js";
import { amountOf, type Sale } from "../src/voucher/index.js";
import { parsePayment } from "../src/voucher/parse.js";
import { Device, Play, unless } from "./play.js";
import { MemoryStore, seeded } from "./vouchers.js";

const [mayFail, mayBeClosed] = [unless(() => true), unless((error) => hasCode(error, "closed"))];
const price = (p: Play) => 1 + p.random(9);
const tillOf = (p: Play) => new Device(p, p.shop, p.shop.server);

/** A device of Alice's with a store of its own, and vouchers that no other has. */
async function phoneWith(p: Play, ...amounts: number[]): Promise<Device> {
  const phone = new Device(p, p.alice);
  for (const [i, amount] of amounts.entries()) await phone.issue(amount, i % 2);
  return phone;
}

/** A phone whose chip has a voucher of 10 on the second shard, and a tablet with no chip. */
async function chipAndTablet(p: Play, store?: MemoryStore): Promise<[Device, Device]> {
  p.alice.chip = await P256OwnerKey.generate();
  const phone = new Device(p, p.alice, store, p.alice.chip);
  await phone.issue(10, 1);
  return [phone, new Device(p, p.alice, store)];
}

const invoice = (p: Play, till: Device, amount: number) => till.call((w) => w.invoice(amountOf(p.alice.terms, amount)));

/** Has a till that has not started offer a ticket on the first shard. */
async function offer(p: Play, till: Device): Promise<Sale> {
  await till.issue(1, 0);
  return till.call((w) => w.offer(amountOf(p.shop.terms, 1), amountOf(p.alice.terms, price(p))));
}

async function sign(p: Play, device: Device, sale: Sale): Promise<Uint8Array> {
  const data = await device.call((w) => w.sign(sale.invoice));
  const payment = parsePayment(data);
  p.deals.set(payment.deal.payload, payment);
  return data;
}

async function complete(p: Play, device: Device, till: Device, sale: Sale): Promise<void> {
  const data = await sign(p, device, sale);
  await till.call(() => sale.collect(data));
  await device.call((w) => w.wait(data));
  p.noteSpent(parsePayment(data));
}

async function pay(p: Play, device: Device, till: Device, amount: number): Promise<void> {
  await complete(p, device, till, await invoice(p, till, amount));
}

/** Has a device pay an invoice that may be paid already, send the payment itself, and then hand it to the till. */
async function submit(p: Play, device: Device, till: Device, sale: Sale): Promise<void> {
  const data = await sign(p, device, sale).catch(mayBeClosed);
  if (!data) return;
  await device.call((w) => w.submit(data)).catch(mayBeClosed);
  await till.call((w) => w.import(data));
}

/** Has the seller in a swap send the buyer's spends, and never its own. */
async function bindAndLeave(p: Play, device: Device, sale: Sale): Promise<Uint8Array> {
  const data = await sign(p, device, sale);
  for (const spend of parsePayment(data).spends) assert.equal(p.ledger.bind(spend).outcome, "certified");
  return data;
}

/** Each sets its scene, and then calls `begin`. */
const stories: Record<string, (p: Play) => Promise<void>> = {
  async "pay and collect"(p) {
    const phone = await phoneWith(p, 10, 10);
    p.begin();
    await pay(p, phone, tillOf(p), 10 + price(p));
  },

  async "pay to an account, and lose the till"(p) {
    const [phone, till] = [await phoneWith(p, 10, 10), new Device(p, p.shop)];
    const sale = await till.call((w) => w.invoiceTo(amountOf(p.alice.terms, 10 + price(p)), p.shop.terms.text));
    p.begin();
    await complete(p, phone, till, sale);
    await till.sync();
    till.lose();
  },

  async swap(p) {
    const [phone, till] = [await phoneWith(p, 10), tillOf(p)];
    const sale = await offer(p, till);
    p.begin();
    await complete(p, phone, till, sale);
  },

  async abort(p) {
    const [phone, sale] = [await phoneWith(p, 10), await offer(p, tillOf(p))];
    p.begin();
    const data = await bindAndLeave(p, phone, sale);
    await phone.call((w) => assert.rejects(w.wait(data), { code: "aborted" }));
  },

  async redeem(p) {
    const phone = await phoneWith(p, 10, 10);
    p.begin();
    await phone.call((w) => w.redeem(p.alice.terms, p.alice.terms.text));
  },

  async "two devices pay one invoice"(p) {
    const [devices, till] = [[await phoneWith(p, 10), await phoneWith(p, 10)], tillOf(p)];
    const sale = await invoice(p, till, price(p));
    p.retry = async () => {
      for (const device of devices) await submit(p, device, till, sale);
    };
    p.begin();
    await p.retry();
  },

  async "sync settles and backs up"(p) {
    const [phone, till] = [await phoneWith(p, 10, 10), tillOf(p)];
    const sale = await invoice(p, till, price(p));
    await sale.collect(await sign(p, phone, sale));
    p.begin();
    await phone.sync();
  },

  async restore(p) {
    const old = await phoneWith(p, 10, 10);
    await pay(p, old, tillOf(p), price(p));
    await old.sync();
    old.lose();
    p.begin();
    await new Device(p, p.alice).sync();
  },

  async "forget, and pay again"(p) {
    const [phone, till] = [await phoneWith(p, 10, 10), tillOf(p)];
    const sale = await invoice(p, till, price(p));
    await complete(p, phone, till, sale);
    await phone.sync();
    p.retry = () => submit(p, phone, till, sale);
    p.begin();
    await phone.forget();
    await phone.sync();
    await p.retry();
  },

  async "a store goes back"(p) {
    const phone = await phoneWith(p, 10);
    const { records } = new MemoryStore(phone.store.records);
    await pay(p, phone, tillOf(p), price(p));
    await phone.sync();
    Object.assign(phone.store, { records });
    p.begin();
    await phone.sync();
  },

  async "a lost phone has spent a voucher"(p) {
    const laptop = await phoneWith(p, 10, 10);
    const phone = new Device(p, p.alice, new MemoryStore(laptop.store.records));
    await pay(p, phone, tillOf(p), 10);
    phone.lose();
    p.begin();
    await laptop.sync();
  },

  async "sync with no gateway after another device has paid"(p) {
    const laptop = await phoneWith(p, 10);
    const phone = new Device(p, p.alice, laptop.store);
    await laptop.sync();
    await pay(p, phone, tillOf(p), price(p));
    await phone.forget();
    p.offline = true;
    p.begin();
    await laptop.sync().catch(mayFail);
  },

  async "restore with a shard down"(p) {
    const old = await phoneWith(p, 1, 10);
    await old.sync();
    old.lose();
    const phone = new Device(p, p.alice);
    p.shardIsDown = true;
    p.begin();
    assert.equal(await phone.sync().catch(mayFail), undefined, "part of a restore reports success");
    assert.equal(await phone.call((w) => w.balance(p.alice.terms)), 1);
  },

  async "a tablet forgets a chip's aborted swap"(p) {
    const [phone, tablet] = await chipAndTablet(p, p.alice.server);
    p.ledger.round = parsePayment(await bindAndLeave(p, phone, await offer(p, tillOf(p)))).bill.lastRound;
    p.shardIsDown = true;
    p.begin();
    await phone.sync().catch(mayFail); // it learns of the abort, but not of its refund
    await tablet.sync();
    await tablet.forget();
    await tablet.sync();
  },

  async "a tablet brings a chip's forgotten deal back"(p) {
    const [[phone, tablet], till, amount] = [await chipAndTablet(p), tillOf(p), price(p)];
    const sale = await invoice(p, till, amount);
    await sign(p, phone, sale);
    await phone.sync();
    await tablet.sync(); // it copies the open record, which it may never delete
    await complete(p, phone, till, sale);
    await pay(p, phone, till, 10 - amount);
    await phone.forget();
    await phone.sync();
    phone.stop();
    p.begin();
    await tablet.sync();
    await phone.sync();
  },
};

describe("a device that is killed at any store call loses nothing", () => {
  for (const [name, story] of Object.entries(stories)) {
    test(name, async (t) => {
      let killAt = 0;
      for (let killed = true; killed; ) {
        const seed = `${process.env.SEED ?? 1} ${++killAt}`;
        killed = await new Play(seeded(seed), killAt).perform(story).catch((cause) => {
          throw new Error(`seed and kill point ${seed}: ${cause}`, { cause });
        });
      }
      assert(killAt > 1, "nobody was killed");
      t.diagnostic(`${killAt - 1} kill points`);
    });
  }
});
