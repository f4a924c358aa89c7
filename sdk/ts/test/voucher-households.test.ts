// The twin of voucher/households_test.go: households with several devices trade while their stores fail, forget and go
// back, and their programs die. SEED chooses the parties, the deals and the faults, but does not fix their timing.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type Client, P256OwnerKey } from "../src/node.js";
import { accountIn } from "../src/voucher/account.js";
import { encodePayment } from "../src/voucher/encode.js";
import { hasCode } from "../src/voucher/errors.js";
import { amountOf, newSeed, type Store, Wallet } from "../src/voucher/index.js";
import { parsePayment } from "../src/voucher/parse.js";
import { invoiceRounds, type Payment } from "../src/voucher/payment.js";
import { LocalNetwork, reaches } from "./network.js";
import { connect, hampered, MemoryStore, pay, type Random, seeded, townOf } from "./vouchers.js";

const [VILLAGES, TURNS, STAKE] = [3, 16, 8];

const local = await LocalNetwork.init("--round", "250ms", "--replicas", "1", "--shards", "2");
const client = await connect(local, "large", "--rate", "10000");
const tight = await connect(local, "tight", "--burst", "7");
await local.up();
after(() => {
  for (const each of [client, tight]) each.close();
  return local.stop();
});

const ignore = () => undefined;

/** One run of a device's program. At any store call it may die, and the call fail or come back empty. */
class Run {
  readonly life = new AbortController();
  random: Random | undefined;

  view(store: MemoryStore): Store {
    const change = async (make: () => Promise<void>) => {
      this.#isEmpty();
      await make();
      this.#isEmpty();
    };
    return {
      put: (account, name, data) => change(() => store.put(account, name, data)),
      delete: (account, name) => change(() => store.delete(account, name)),
      get: async (account, name) => (this.#isEmpty() ? undefined : store.get(account, name)),
      list: async () => (this.#isEmpty() ? [] : store.list()),
    };
  }

  #isEmpty(): boolean {
    const fault = this.random?.(120) ?? Infinity;
    if (fault === 0) this.life.abort();
    if (fault <= 2 || this.life.signal.aborted) throw new Error("the store failed");
    return fault <= 8;
  }
}

class Device {
  readonly home: Household;
  store: MemoryStore;
  readonly line: ReturnType<typeof hampered>;
  #running: { run: Run; wallet: Wallet } | undefined;

  constructor(home: Household, store: MemoryStore, through: Client) {
    this.home = home;
    this.store = store;
    this.line = hampered(through);
  }

  /** Runs its program if that is dead, with faults if it is given their source. */
  async start(faults?: Random) {
    if (!this.#running || this.#running.run.life.signal.aborted) {
      const run = new Run();
      const wallet = await Wallet.open({ client: this.line.client, seed: this.home.seed, store: run.view(this.store) });
      this.#running = { run, wallet };
    }
    this.#running.run.random = faults;
    return this.#running;
  }

  async sync(faults?: Random): Promise<number> {
    const { run, wallet } = await this.start(faults);
    return this.store === this.home.server ? wallet.sync() : wallet.syncWith(run.view(this.home.server));
  }

  lose(): void {
    [this.#running, this.store] = [undefined, new MemoryStore()];
  }
}

/** The first device has the server as its store, and the others as their backup. */
interface Household {
  readonly seed: Uint8Array;
  readonly server: MemoryStore;
  readonly devices: Device[];
  /** If set, a copy that the server goes back to. Nothing is then paid or taken on the first device. */
  old?: MemoryStore;
  due: number;
}

async function village(random: Random, faults: Random, mishaps: Random): Promise<void> {
  const pick = <T>(items: readonly T[]) => items[random(items.length)] as T;
  const trader = (home: Household) => pick(home.devices.slice(home.old ? 1 : 0));
  const issuer = await townOf(client).stranger();
  const euro = { issuer: issuer.issuer, text: "EUR", lapses: 0 };
  const homes: Household[] = [];
  const deals = new Map<string, { p: Payment; from: Household; to: Household }>();
  const uncollected: [Device, Uint8Array][] = [];

  async function settleIn(old?: MemoryStore) {
    const home: Household = { seed: newSeed(), server: new MemoryStore(), devices: [], old, due: 10 * STAKE };
    const first = new Device(home, home.server, client);
    await issuer.issue(amountOf(euro, 10), STAKE);
    await pay(issuer, await (await first.start()).wallet.invoice(amountOf(euro, home.due)));
    home.devices.push(first, ...[client, tight].map((c) => new Device(home, new MemoryStore(home.server.records), c)));
    homes.push(home);
  }

  /** Has one or two of a household's devices pay one invoice of another household's. */
  async function trade() {
    const from = pick(homes);
    const to = pick(homes.filter((home) => home !== from));
    const payee = trader(to);
    const [{ wallet: till }, price] = [await payee.start(faults), amountOf(euro, 1 + random(25))];
    const sale = await (deals.size % 5 === 4 ? till.invoiceTo(price, "all") : till.invoice(price));
    for (let left = 1 + random(2); left > 0; left--) {
      const [{ wallet }, conduct] = [await trader(from).start(faults), random(8)];
      const data = await wallet.sign(sale.invoice).catch(ignore);
      if (!data) continue;
      const p = parsePayment(data);
      deals.set(p.deal.payload, { p, from, to });
      // The payee binds one voucher and walks away, or sends it all behind its sale's back.
      if (conduct < 2) await client.spendAll(conduct === 0 ? p.spends.slice(0, 1) : p.spends);
      if (conduct === 0) continue;
      if (conduct === 2 || conduct === 3) await wallet.submit(data).catch(ignore);
      const failure = await sale.collect(data).catch((error) => error);
      if (hasCode(failure, "unsettled")) uncollected.push([payee, data]);
      else if (conduct > 4 && !hasCode(failure, "closed")) await wallet.wait(data).catch(ignore);
    }
  }

  /** Does one of the things that befall a device between payments. */
  async function tidy(device: Device) {
    const [{ wallet }, { home }, event] = [await device.start(faults), device, random(8)];
    const held = wallet.vouchers()[0];
    if (event < 2) {
      await wallet.forget((await wallet.receipts().catch(ignore)) ?? []).catch(ignore);
    } else if (event === 2 && held) {
      await wallet.import(await issuer.restate(await wallet.export(held.id))).catch(ignore);
    } else if (event < 5 && home.old) {
      const { records } = home.old;
      home.old = new MemoryStore(home.server.records);
      Object.assign(home.server, { records });
    } else if (event < 5 && device.store !== home.server) {
      await device.sync();
      device.lose();
    }
    await device.sync(faults).catch(ignore);
  }

  /** Has one of a household's devices spend behind the others' backs. Then one of those syncs. */
  async function mishap() {
    const [one, other] = homes.slice(1) as [Household, Household]; // whose servers never go back
    const [from, to] = mishaps(2) ? [one, other] : [other, one];
    const device = from.devices[mishaps(from.devices.length)] as Device;
    await device.sync();
    // The phone may be lost with its store, but it gets no change.
    const config = { client, seed: from.seed, store: mishaps(2) ? from.server : new MemoryStore(from.server.records) };
    const [phone, till] = [await Wallet.open(config), await Wallet.open({ client, seed: to.seed, store: to.server })];
    const free = phone.vouchers().find((held) => !held.locked);
    if (!free) return;
    const p = parsePayment(await pay(phone, await till.invoice(amountOf(euro, free.amount))));
    const countsIt = (w: Wallet) => w.vouchers().some(({ id }) => p.deal.ids.includes(id));
    deals.set(p.deal.payload, { p, from, to });
    await phone.forget(await phone.receipts());
    device.line.offline = true;
    await assert.rejects(device.sync());
    device.line.offline = false;
    assert(!countsIt(await Wallet.open(config)), "a sync with no gateway has written a spent voucher back");
    await device.sync();
    assert(!countsIt((await device.start()).wallet), "a device counts a spent voucher after a sync");
  }

  async function restoreWithAShardDown({ seed, server }: Household, whole: Wallet) {
    const line = hampered(client, (id) => id >= "8" && "no quorum");
    const phone = await Wallet.open({ client: line.client, seed, store: new MemoryStore() });
    await phone.syncWith(server).catch(ignore);
    const ids = (w: Wallet) => w.vouchers().map(({ id }) => id);
    assert.deepEqual(
      ids(phone),
      ids(whole).filter((id) => id < "8"),
    );
  }

  async function sellAtATillWithAChip({ seed, server }: Household) {
    const till = await Wallet.open({ client, seed, store: server, chip: await P256OwnerKey.generate() });
    const ticket = amountOf({ ...euro, text: "The final" }, 1);
    await issuer.issue(ticket);
    await pay(issuer, await till.invoice(ticket));
  }

  for (const old of [new MemoryStore(), undefined, undefined]) await settleIn(old);
  for (let turn = 0; turn < TURNS; turn++) {
    await trade();
    await tidy(pick(pick(homes).devices));
    if (turn % 4 === 0) await mishap();
  }

  // The judge works out from the network's leaves what each household should have.
  await reaches(client, (await client.latest()).header.round + invoiceRounds(client.network));
  const [paid, reports] = [new Set<string>(), [] as Uint8Array[]];
  for (const [payload, { p, from, to }] of deals) {
    const { states } = await client.prove(p.deal.ids);
    if (!states.every((s) => s.outcome === "spent" && s.payload === payload && s.round <= p.bill.lastRound)) continue;
    assert(!paid.has(p.bill.nonce), "an invoice was paid twice");
    paid.add(p.bill.nonce);
    from.due -= p.bill.price.amount;
    if (accountIn(p.bill.payee)) reports.push(encodePayment(p));
    else to.due += p.bill.price.amount;
  }
  assert(paid.size > 0, "no deal committed");
  for (const [payee, data] of uncollected) await (await payee.start()).wallet.import(data);
  for (const home of homes) {
    await sellAtATillWithAChip(home);
    for (const device of home.devices) await device.sync();
    const restored = new Device(home, new MemoryStore(), client);
    for (const device of [...home.devices, restored]) {
      assert.equal(await device.sync(), 0);
      const restarted = await Wallet.open({ client, seed: home.seed, store: device.store });
      for (const w of [(await device.start()).wallet, restarted]) assert.equal(w.balance(euro), home.due);
    }
    assert.deepEqual(restored.store.named("p").sort(), home.server.named("p").sort());
    const { wallet } = await restored.start();
    for (const { payment, incoming } of (await wallet.receipts()).filter((r) => r.paid)) {
      assert.equal(
        incoming,
        deals.get(parsePayment(payment).deal.payload)?.from !== home,
        "a receipt goes the wrong way",
      );
    }
    await restoreWithAShardDown(home, wallet);
    reports.push(...(await wallet.redeem(euro, "all")));
  }
  const { redeemed, unredeemed } = await issuer.tally(euro, reports);
  assert.deepEqual([redeemed.get("all"), unredeemed.size], [BigInt(10 * STAKE * homes.length), 0]);
}

test("devices lose, double and freeze nothing", async () => {
  const seeds = Array.from({ length: VILLAGES }, (_, i) => `${process.env.SEED ?? 1} ${i}`);
  await Promise.all(seeds.map((seed) => village(seeded(seed), seeded(`${seed} faults`), seeded(`${seed} mishaps`))));
});
