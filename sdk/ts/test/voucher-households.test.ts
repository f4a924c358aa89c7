// The twin of voucher/households_test.go: households with several devices trade while their stores fail, forget and go
// back, and their programs die. SEED chooses the parties, the deals and the faults, but does not fix their timing.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type Client, hashOf } from "../src/node.js";
import { hasCode } from "../src/voucher/errors.js";
import { amountOf, newSeed, type Store, Wallet } from "../src/voucher/index.js";
import { parsePayment } from "../src/voucher/parse.js";
import type { Payment } from "../src/voucher/payment.js";
import { LocalNetwork, until } from "./network.js";
import { connect, MemoryStore, pay, townOf } from "./vouchers.js";

const [VILLAGES, TURNS, STAKE] = [3, 16, 8];

const local = await LocalNetwork.init("--round", "250ms", "--replicas", "1");
const client = await connect(local, "large", "--rate", "10000");
const tight = await connect(local, "tight", "--burst", "7");
await local.up();
after(() => {
  for (const each of [client, tight]) each.close();
  return local.stop();
});

type Random = (below: number) => number;

function seeded(seed: string): Random {
  let drawn = 0;
  return (below) => Number.parseInt(hashOf(`${seed} ${drawn++}`).slice(0, 8), 16) % below;
}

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
  readonly #client: Client;
  #running: { run: Run; wallet: Wallet } | undefined;

  constructor(home: Household, store: MemoryStore, through: Client) {
    this.home = home;
    this.store = store;
    this.#client = through;
  }

  /** Runs its program if that is dead, with faults if it is given their source. */
  async start(faults?: Random) {
    if (!this.#running || this.#running.run.life.signal.aborted) {
      const run = new Run();
      const wallet = await Wallet.open({ client: this.#client, seed: this.home.seed, store: run.view(this.store) });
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

async function village(random: Random, faults: Random): Promise<void> {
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
    const sale = await (await payee.start(faults)).wallet.invoice(amountOf(euro, 1 + random(25)));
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

  for (const old of [new MemoryStore(), undefined, undefined]) await settleIn(old);
  for (let turn = 0; turn < TURNS; turn++) {
    await trade();
    await tidy(pick(pick(homes).devices));
  }

  // The judge works out from the network's leaves what each household should have.
  const end = (await client.latest()).header.round + 60;
  await until("every invoice is over", async () => (await client.latest()).header.round >= end);
  const paid = new Set<string>();
  for (const [payload, { p, from, to }] of deals) {
    const { states } = await client.prove(p.deal.ids);
    if (!states.every((s) => s.outcome === "spent" && s.payload === payload && s.round <= p.bill.lastRound)) continue;
    assert(!paid.has(p.bill.nonce), "an invoice was paid twice");
    paid.add(p.bill.nonce);
    from.due -= p.bill.price.amount;
    to.due += p.bill.price.amount;
  }
  assert(paid.size > 0, "no deal committed");
  for (const [payee, data] of uncollected) await (await payee.start()).wallet.import(data);
  const reports = [];
  for (const home of homes) {
    for (const device of home.devices) await device.sync();
    const restored = new Device(home, new MemoryStore(), client);
    for (const device of [...home.devices, restored]) {
      assert.equal(await device.sync(), 0);
      const restarted = await Wallet.open({ client, seed: home.seed, store: device.store });
      for (const w of [(await device.start()).wallet, restarted]) assert.equal(w.balance(euro), home.due);
    }
    assert.deepEqual(restored.store.named("p").sort(), home.server.named("p").sort());
    reports.push(...(await (await restored.start()).wallet.redeem(euro, "all")));
  }
  const { redeemed, unredeemed } = await issuer.tally(euro, reports);
  assert.deepEqual([redeemed.get("all"), unredeemed.size], [BigInt(10 * STAKE * homes.length), 0]);
}

test("devices lose, double and freeze nothing", async () => {
  const seeds = Array.from({ length: VILLAGES }, (_, i) => `${process.env.SEED ?? 1} ${i}`);
  await Promise.all(seeds.map((seed) => village(seeded(seed), seeded(`${seed} faults`))));
});
