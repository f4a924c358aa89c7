// One performance of a story of voucher-kills.test.ts, in which a device may be killed at one store call.

import assert from "node:assert/strict";
import type { Hash, P256OwnerKey } from "../src/node.js";
import { amountOf, newSeed, type Store, type Terms, Wallet } from "../src/voucher/index.js";
import { Keys } from "../src/voucher/keys.js";
import { invoiceRounds, type Payment } from "../src/voucher/payment.js";
import { Records, tagIn } from "../src/voucher/records.js";
import { Ledger } from "./ledger.js";
import { network } from "./vectors.js";
import { hampered, MemoryStore, type Random } from "./vouchers.js";

const KILLED = new Error("a device was killed");

export const shardOf = (id: Hash) => Number(id >= "8");

/** One seed, its backup, and its devices. It issues vouchers on its own terms. */
export class Family {
  readonly seed = newSeed();
  readonly server = new MemoryStore();
  readonly devices = new Set<Device>();
  readonly keys = new Keys(this.seed, network.id);
  readonly terms: Terms;
  readonly due = new Map<Terms, number>();
  /** If set, it owns all that the family has. */
  chip: P256OwnerKey | undefined;

  constructor(text: string) {
    this.terms = { issuer: this.keys.issuer, text, lapses: 0 };
  }

  gain(terms: Terms, amount: number): void {
    this.due.set(terms, (this.due.get(terms) ?? 0) + amount);
  }
}

export class Device {
  readonly family: Family;
  readonly store: MemoryStore;
  readonly chip: P256OwnerKey | undefined;
  readonly #play: Play;
  #run: { dead: boolean; wallet?: Wallet; line?: ReturnType<typeof hampered> } = { dead: false };

  constructor(play: Play, family: Family, store = new MemoryStore(), chip?: P256OwnerKey) {
    this.#play = play;
    this.family = family;
    this.store = store;
    this.chip = chip;
    family.devices.add(this);
  }

  /** Gives it a voucher on one of the two shards, before it starts. */
  async issue(amount: number, shard: number): Promise<void> {
    for (;;) {
      const store = new MemoryStore();
      const wallet = await this.reopen(store);
      await wallet.issue(amountOf(this.family.terms, amount));
      if (!wallet.vouchers().every(({ id }) => shardOf(id) === shard)) continue;
      for (const [name, data] of store.records) this.store.records.set(name, data);
      return this.family.gain(this.family.terms, amount);
    }
  }

  /** Another run of its program, which is never killed. */
  reopen(store: Store = this.store, client = this.#play.ledger.client(() => {})): Promise<Wallet> {
    return Wallet.open({ client, seed: this.family.seed, store, chip: this.chip });
  }

  /** Makes a call, and starts its program first if need be. A death ends the story. */
  async call<T>(call: (wallet: Wallet) => Promise<T> | T): Promise<T> {
    const [run, play] = [this.#run, this.#play];
    try {
      const client = play.ledger.client(() => assert(!run.dead, "it is dead"));
      run.line ??= hampered(client, (id) => play.shardIsDown && shardOf(id) === 1 && "no quorum");
      run.line.offline = play.offline;
      run.wallet ??= await this.reopen(this.#view(this.store), run.line.client);
      const result = await call(run.wallet);
      assert(!run.dead, "it is dead");
      return result;
    } catch (error) {
      if (!run.dead) throw error;
      this.stop();
      throw KILLED;
    }
  }

  /** It uses the family's server as the backup, unless that is its own store. */
  sync(): Promise<number> {
    const { server } = this.family;
    return this.call((w) => (this.store === server ? w.sync() : w.syncWith(this.#view(server))));
  }

  forget(): Promise<void> {
    return this.call(async (w) => w.forget(await w.receipts()));
  }

  stop(): void {
    this.#run = { dead: false };
  }

  lose(): void {
    this.family.devices.delete(this);
  }

  /** It has a kill point before each call, and one after each write. */
  #view(store: MemoryStore): Store {
    const [run, play] = [this.#run, this.#play];
    const live = () => {
      run.dead ||= play.isKillPoint();
      if (run.dead) throw new Error("the power is off");
    };
    const reading = async <T>(call: () => Promise<T>) => {
      live();
      return call();
    };
    const put = (account: string, name: string, data: Uint8Array) => {
      const spent = store === this.store && name[0] === "v" && play.spent.has(tagIn(name));
      if (spent) play.faults.push("a device puts a spent voucher in its own store");
      return store.put(account, name, data);
    };
    return {
      get: (account, name) => reading(() => store.get(account, name)),
      list: () => reading(() => store.list()),
      put: (account, name, data) => reading(() => put(account, name, data)).then(live),
      delete: (account, name) => reading(() => store.delete(account, name)).then(live),
    };
  }
}

/** Lets a call fail, as `allowed` says, but not a death pass for that. */
export const unless = (allowed: (error: unknown) => boolean) => (error: unknown) => {
  if (error === KILLED || !allowed(error)) throw error;
  return undefined;
};

export class Play {
  readonly ledger = new Ledger();
  readonly alice = new Family("EUR");
  readonly shop = new Family("The final");
  /** The payments that Alice has handed out. */
  readonly deals = new Map<Hash, Payment>();
  /** The tags of her vouchers that are known to be spent. */
  readonly spent = new Set<string>();
  /** What went wrong where the library would catch an exception. */
  readonly faults: string[] = [];
  readonly random: Random;
  shardIsDown = false;
  offline = false;
  /** What the parties do right after a death, if anything. */
  retry: (() => Promise<void>) | undefined;
  points = 0;
  #counting = false;
  readonly #killAt: number;

  constructor(random: Random, killAt: number) {
    this.random = random;
    this.#killAt = killAt;
  }

  /** Starts the count of kill points. */
  begin(): void {
    this.#counting = true;
  }

  isKillPoint(): boolean {
    return this.#counting && ++this.points === this.#killAt;
  }

  noteSpent({ paid }: Payment): void {
    const records = new Records(this.alice.keys, this.alice.server);
    for (const { id } of paid) this.spent.add(records.tag(id));
  }

  /** Returns whether a device was killed. */
  async perform(story: (play: Play) => Promise<void>): Promise<boolean> {
    const killed = await story(this).then(
      () => false,
      (error) => error === KILLED || Promise.reject(error),
    );
    this.#counting = this.shardIsDown = this.offline = false;
    if (killed) await this.retry?.();
    await this.#judge();
    assert.deepEqual(this.faults, []);
    return killed;
  }

  /** Works out from the leaves what each family should have, and has it redeem that. */
  async #judge(): Promise<void> {
    const { ledger, alice, shop } = this;
    const paid = new Set<string>();
    ledger.round += invoiceRounds(network);
    for (const [payload, { deal, bill }] of this.deals) {
      if (!deal.ids.every((id) => ledger.leaves.get(id)?.payload === payload)) continue;
      assert(!paid.has(bill.nonce), "an invoice was paid twice");
      paid.add(bill.nonce);
      alice.gain(alice.terms, -bill.price.amount);
      shop.gain(alice.terms, bill.price.amount);
      alice.gain(shop.terms, Number(bill.goods));
      shop.gain(shop.terms, -Number(bill.goods));
    }
    const wallets = new Map<Family, Wallet>();
    for (const family of [alice, shop]) wallets.set(family, await this.#restoreExactly(family));
    for (const [{ terms }, issuer] of wallets) {
      const reports = [];
      for (const [family, w] of wallets) {
        await w.redeem(terms, family.terms.text);
        reports.push(...(await reportsOf(family, w, terms)).map((r) => r.payment));
      }
      const { redeemed, unredeemed, refused } = await issuer.tally(terms, reports);
      for (const f of wallets.keys()) assert.equal(Number(redeemed.get(f.terms.text) ?? 0), f.due.get(terms) ?? 0);
      assert.deepEqual([unredeemed.size, refused.size], [0, 0]);
    }
  }

  /** Requires exact balances of a family's synced devices, and of a new one, which it returns. */
  async #restoreExactly(family: Family): Promise<Wallet> {
    const devices: Device[] = [];
    for (const device of family.devices) devices.splice(this.random(devices.length + 1), 0, device);
    for (const device of devices) {
      await device.sync();
      if (device.chip !== family.chip) await device.forget(); // it has no use for the chip's receipts
    }
    const restored = new Device(this, family, new MemoryStore(), family.chip);
    for (const device of [...devices, restored]) {
      assert.equal(await device.sync(), 0, "a deal is still open");
      const [running, restarted] = [await device.call((w) => w), await device.reopen()];
      assert(running.upToDate);
      for (const [terms, total] of family.due) {
        const left = (await reportsOf(family, restarted, terms)).reduce((due, r) => due - r.price.amount, total);
        const due = device.chip === family.chip ? left : 0;
        assert.deepEqual([running.balance(terms), restarted.balance(terms)], [due, due], "a balance is wrong");
      }
    }
    assert.deepEqual(restored.store.named("p").sort(), family.server.named("p").sort());
    return restored.call((w) => w);
  }
}

/** The receipts of what has been paid to a family's own account. */
async function reportsOf(family: Family, wallet: Wallet, { text }: Terms) {
  return (await wallet.receipts()).filter(
    (r) => r.redeemedFor === family.terms.text && r.paid && r.price.text === text,
  );
}
