import assert from "node:assert/strict";
import { Client, fromHex, type Hash, hashOf, type ProveOptions, type Refusal, UnavailableError } from "../src/node.js";
import { encodePayment } from "../src/voucher/encode.js";
import type { History } from "../src/voucher/history.js";
import { amountOf, newSeed, type Sale, type Store, Wallet, type WalletConfig } from "../src/voucher/index.js";
import type { Keys } from "../src/voucher/keys.js";
import { type Bill, plan } from "../src/voucher/payment.js";
import type { LocalNetwork } from "./network.js";
import { read } from "./vectors.js";

type Cases = { name: string; data: string; error?: string; shows?: object }[];

export const voucherVectors: Record<"vouchers" | "invoices" | "payments", Cases> & {
  network: object;
  issuer: string;
  wallet: Record<"seed" | "issuer" | "nonce" | "owner" | "guard" | "marked" | "account", string> & {
    records: Record<string, string>;
  };
} = JSON.parse(read("vouchers"));

export type Random = (below: number) => number;

export function seeded(seed: string): Random {
  let drawn = 0;
  return (below) => Number.parseInt(hashOf(`${seed} ${drawn++}`).slice(0, 8), 16) % below;
}

/** One wallet's store. */
export class MemoryStore implements Store {
  readonly records: Map<string, Uint8Array>;
  /** It burns down by one before each write and one after. From zero on, every write fails. */
  fuse = Infinity;

  constructor(records: Iterable<[string, Uint8Array]> = []) {
    this.records = new Map(records);
  }

  static ofVectors(): MemoryStore {
    return new MemoryStore(Object.entries(voucherVectors.wallet.records).map(([name, hex]) => [name, fromHex(hex)]));
  }

  /** Its records of one kind. */
  named(kind: string): string[] {
    return [...this.records.keys()].filter((name) => name.startsWith(kind));
  }

  lose(...kinds: string[]): void {
    for (const name of kinds.flatMap((kind) => this.named(kind))) this.records.delete(name);
  }

  async put(_account: string, name: string, data: Uint8Array) {
    this.#write(() => this.records.set(name, data));
  }

  async get(_account: string, name: string) {
    return this.records.get(name);
  }

  async list() {
    return [...this.records.keys()];
  }

  async delete(_account: string, name: string) {
    this.#write(() => this.records.delete(name));
  }

  #write(change: () => void): void {
    if (--this.fuse > 0) change();
    if (--this.fuse <= 0) throw new Error("the power is off");
  }
}

export async function pay(payer: Wallet, sale: Sale): Promise<Uint8Array> {
  const payment = await payer.sign(sale.invoice);
  await sale.collect(payment);
  await payer.wait(payment);
  return payment;
}

/** A payment of any bill with any vouchers, which is signed and not checked, and has no guard. */
export async function forge(keys: Keys, bill: Bill, paid: readonly History[]): Promise<Uint8Array> {
  const deal = plan(bill, keys.receiver(bill.nonce), paid);
  return encodePayment({ bill, deal, paid, spends: await keys.signLegs(deal, paid) });
}

/** Makes wallets on one client. */
export function townOf(client: Client) {
  /** A new wallet, with one voucher of each amount from an issuer of its own, so that scenes share no vouchers. */
  async function person(...amounts: number[]) {
    const config = { client, seed: newSeed(), store: new MemoryStore() };
    const [wallet, issuer] = [await Wallet.open(config), await stranger()];
    const terms = { issuer: issuer.issuer, text: "EUR", lapses: 0 };
    const of = (amount: number) => amountOf(terms, amount);
    for (const amount of amounts) await issuer.issue(of(amount));
    await pay(issuer, await wallet.invoice(of(amounts.reduce((a, b) => a + b))));
    const reopen = (changes: Partial<WalletConfig> = {}) => Wallet.open({ ...config, ...changes });
    const settled = async (...wallets: Wallet[]) => {
      for (const w of wallets) assert.equal(await w.sync(), 0);
      return wallets.map((w) => w.balance(terms));
    };
    return { ...config, wallet, issuer, terms, of, reopen, settled };
  }

  const stranger = () => Wallet.open({ client, seed: newSeed(), store: new MemoryStore() });

  return { person, stranger };
}

/** A client with a new token. */
export async function connect(local: LocalNetwork, name: string, ...limits: string[]): Promise<Client> {
  const { token } = await local.command("token", "add", name, "--dir", local.dir, ...limits);
  return new Client(local.network, { token: String(token) });
}

/** A client whose gateways seem to refuse some states, or with `offline` not to answer. It waits for nothing. */
export function hampered(client: Client, refuses: (id: Hash) => Refusal | false = () => false, reason = "refused") {
  const line = { offline: false, client, onWait() {} };
  const admit = (ids: readonly Hash[], { giveUp }: ProveOptions = {}): undefined => {
    if (line.offline) throw new UnavailableError("no gateway answers");
    const why = ids.map(refuses).find(Boolean);
    if (!why) return;
    if (giveUp?.(why, reason, 0) || why === "unauthorized") throw new UnavailableError(reason, why);
    line.onWait(); // a real client would now try until its time is up
    if (ids.some(refuses)) throw new UnavailableError("out of time");
  };
  const calls: Pick<Client, "prove" | "lookup" | "latest"> = {
    prove: async (ids, options) => admit(ids, options) ?? client.prove(ids, options),
    lookup: async (id, options) => admit([id]) ?? client.lookup(id, options),
    latest: async (options) => admit([]) ?? client.latest(options),
  };
  line.client = new Proxy(client, {
    get(_, name) {
      const member = Reflect.get(calls, name) ?? Reflect.get(client, name);
      return typeof member === "function" ? member.bind(client) : member;
    },
  });
  return line;
}
