// Each library plays every kind of deal, and leaves every kind of record. The other must read the same from them.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { cp } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, fromHex, toHex } from "../src/node.js";
import { amountOf, newSeed, type Sale, type Terms, type Value, Wallet } from "../src/voucher/index.js";
import { Keys } from "../src/voucher/keys.js";
import { folderStore } from "../src/voucher/node.js";
import { Kind, Records } from "../src/voucher/records.js";
import { LocalNetwork, repository, run } from "./network.js";

const local = await LocalNetwork.init("--round", "250ms", "--shards", "1", "--replicas", "1");
const peerProgram = join(local.scratch, "voucherpeer");
await run("go", ["build", "-o", peerProgram, "./test/voucherpeer"], { cwd: repository });
await local.up();
const client = new Client(local.network);
const peers: { kill(): void }[] = [];
after(() => {
  for (const peer of peers) peer.kill();
  client.close();
  return local.stop();
});

/** An order to test/voucherpeer. Bytes are in hex. */
interface Order {
  value?: Value;
  goods?: Value;
  data?: string;
  text?: string;
  count?: number;
  reports?: string[];
}
type App = <T = string>(what: string, order?: Order) => Promise<T>;
type Home = { seed: Uint8Array; folder: string };

const newFolder = () => join(local.scratch, randomUUID());
const newHome = (seed = newSeed()): Home => ({ seed, folder: newFolder() });
const recordsIn = ({ seed, folder }: Home) => new Records(new Keys(seed, local.network.id), folderStore(folder));
const namesIn = async (home: Home) => (await recordsIn(home).list({})).sort();

async function copyOf(home: Home): Promise<Home> {
  const copy = newHome(home.seed);
  await cp(home.folder, copy.folder, { recursive: true });
  return copy;
}

async function inGo({ seed, folder }: Home): Promise<App> {
  const peer = spawn(peerProgram, [local.file, newFolder(), newFolder()], { stdio: ["pipe", "pipe", "inherit"] });
  peers.push(peer);
  const lines = createInterface(peer.stdout)[Symbol.asyncIterator]();
  await lines.next();
  const app: App = async (what, order) => {
    peer.stdin.write(`${JSON.stringify({ do: what, ...order })}\n`);
    return JSON.parse((await lines.next()).value);
  };
  await app("open", { data: toHex(seed), text: folder });
  return app;
}

async function inTypeScript({ seed, folder }: Home): Promise<App> {
  const w = await Wallet.open({ client, seed, store: folderStore(folder) });
  let sale: Sale;
  const show = async (begun: Promise<Sale>) => {
    sale = await begun;
    return toHex(sale.invoice);
  };
  const ending = (call: Promise<void>) => call.then(() => "ok", String);
  const calls: Record<string, (order: Required<Order>) => Promise<unknown>> = {
    issue: ({ value }) => w.issue(value),
    claim: ({ text }) => ending(w.claim(text)),
    invoice: ({ value }) => show(w.invoice(value)),
    "invoice to": ({ value }) => show(w.invoiceTo(value, "Go's shop")),
    offer: ({ goods, value }) => show(w.offer(goods, value)),
    sign: async ({ data }) => toHex(await w.sign(fromHex(data))),
    "try to collect": ({ data }) => ending(sale.collect(fromHex(data))),
    restate: async ({ data }) => toHex(await w.restate(fromHex(data))),
    import: ({ data }) => ending(w.import(fromHex(data))),
    redeem: async ({ value, text }) => toHex((await w.redeem(value, text))[0] as Uint8Array),
    forget: async ({ count }) => w.forget((await w.receipts()).slice(0, count)),
    balance: ({ value }) => w.sync().then(() => w.balance(value)),
    "sync with": ({ text }) => w.syncWith(folderStore(text)),
    holdings: async () => [
      ...w.vouchers().map((v) => `voucher ${v.id} ${v.serial} ${v.amount} ${v.text} ${v.history} ${v.locked}`),
      ...(await w.receipts()).map(
        (r) => `receipt ${r.sale} ${r.paid} ${r.incoming} ${r.redeemedFor ?? ""} ${toHex(r.payment)}`,
      ),
    ],
    async books({ value, reports }) {
      const { refused, damaged, ...totals } = await w.tally(
        value,
        reports.map((report) => fromHex(report)),
      );
      assert.ifError(damaged);
      const lines = Object.entries(totals).flatMap(([kind, all]) => [...all].map((e) => `${kind} ${e.join(" ")}`));
      return [...lines, ...[...refused.keys()].map((place) => `refused ${place}`)];
    },
  };
  return (what, order) => calls[what]?.(order as Required<Order>) as Promise<never>;
}

const languages = [inGo, inTypeScript];

async function trade(payer: App, payee: App, how: string, order: Order): Promise<string> {
  const payment = await payer("sign", { data: await payee(how, order) });
  assert.equal(await payee("try to collect", { data: payment }), "ok");
  await payer("balance", order);
  return payment;
}

/** Plays in one language. Only Go issues links, and takes them back. */
async function play(open: (home: Home) => Promise<App>) {
  const homes = { bank: newHome(), alice: newHome(), till: newHome() };
  const [bank, alice, till] = [await open(homes.bank), await open(homes.alice), await open(homes.till)];
  const euro: Terms = { issuer: new Keys(homes.bank.seed, local.network.id).issuer, text: "EUR", lapses: 0 };
  const [euros, seat] = [(amount: number) => amountOf(euro, amount), { ...euro, text: "Seat", amount: 1 }];
  const mailer = await inGo(homes.bank);
  const [link, unsent] = await mailer<string[]>("issue links", { value: euros(100), count: 3 });
  assert.deepEqual([await alice("claim", { text: link }), await mailer("take back", { text: unsent })], ["ok", "ok"]);
  assert.match(await alice("claim", { text: unsent }), /taken back/);

  for (const value of [euros(50), seat]) await bank("issue", { value });
  await trade(bank, alice, "invoice", { value: euros(50) });
  const stale = await open(await copyOf(homes.alice));
  await trade(alice, bank, "offer", { goods: seat, value: euros(50) });
  // The swap has taken the 50, so this aborts, and the link's 100 come back as a refund.
  const doomed = await stale("sign", { data: await till("invoice", { value: euros(150) }) });
  assert.match(await till("try to collect", { data: doomed }), /aborted/);
  assert.equal(await alice("import", { data: doomed }), "ok");
  const reports = [await trade(alice, till, "invoice to", { value: euros(37) })];
  await trade(alice, till, "invoice", { value: euros(13) });
  reports.push(await till("redeem", { value: euros(1), text: "till" }), doomed);

  const elsewhere = await open(newHome(homes.bank.seed));
  await elsewhere("issue", { value: euros(9) });
  reports.push(await trade(elsewhere, till, "invoice to", { value: euros(9) }));
  const brief = { ...euro, text: "Happy hour", lapses: Math.floor(Date.now() / 1000) + 5, amount: 4 };
  await bank("issue", { value: brief });
  await sleep(brief.lapses * 1000 + 1000 - Date.now());
  reports.push(await bank("redeem", { value: brief, text: "friend" }));

  const exporter = await Wallet.open({ client, seed: homes.alice.seed, store: folderStore(homes.alice.folder) });
  const ticket = await exporter.export(exporter.vouchers().find((v) => v.text === "Seat")?.id ?? "");
  assert.equal(await alice("import", { data: await bank("restate", { data: toHex(ticket) }) }), "ok");
  await alice("forget", { count: 1 });
  await alice("balance", { value: seat }); // which packs that marker
  await alice("forget", { count: 1 });
  await bank("sign", { data: await till("invoice", { value: euros(5) }) }); // which stays open

  const records = recordsIn(homes.alice);
  const held = (await namesIn(homes.alice)).find((name) => name[0] === Kind.held) ?? "";
  await records.put(Kind.unsure + held, (await records.get(held, {})) ?? new Uint8Array(), {});
  await records.delete([held], {});
  await records.put("z1", Uint8Array.of(1, 2, 3), {}); // of a later release
  return { homes, reports, euros: euros(1), brief };
}

describe("the two libraries agree", { concurrency: true }, () => {
  for (const player of languages) {
    test(`on what is played ${player.name}`, async () => {
      const { homes, reports, euros, brief } = await play(player);
      const kinds = new Set((await Promise.all(Object.values(homes).map(namesIn))).flat().map((name) => name[0]));
      assert.deepEqual([...kinds].sort(), [...Object.values(Kind), "z"].sort());

      for (const [who, balance] of [
        ["alice", 50],
        ["till", 0],
        ["bank", 0],
      ] as const) {
        const view = async (app: App) => {
          const books = async (value: Value) => (await app<string[]>("books", { value, reports })).sort();
          const tallies = who === "bank" ? [await books(euros), await books(brief)] : [];
          return { holdings: (await app<string[]>("holdings")).sort(), tallies };
        };
        const views = [];
        for (const saver of languages) {
          const [home, backup] = [await copyOf(homes[who]), newHome(homes[who].seed)];
          const app = await saver(home);
          for (const _ of ["first", "to delete the unsure record"]) await app("sync with", { text: backup.folder });
          assert.deepEqual(await namesIn(backup), await namesIn(home), `${who}'s backup ${saver.name}`);
          views.push({ ...(await view(app)), names: await namesIn(home) });
          for (const restorer of languages) {
            const phone = newHome(home.seed);
            const restored = await restorer(phone);
            await restored("sync with", { text: backup.folder });
            views.push({ ...(await view(restored)), names: await namesIn(phone) });
            assert.equal(await restored("balance", { value: euros }), balance);
          }
        }
        for (const other of views) assert.deepEqual(other, views[0]);
        if (who !== "bank") continue;
        const [euroBooks, briefBooks] = views[0]?.tallies.map((lines) =>
          lines.map((line) => line.replace(/ [0-9a-f]{32} /, " ")).sort(),
        ) ?? [[], []];
        // One of the two of 100 is the link that was taken back.
        assert.deepEqual(euroBooks, [
          ...["redeemed Go's shop 37", "redeemed till 13", "refused 2", "refused 3", "refused 4"],
          ...["unissued Go's shop 9", "unredeemed 100", "unredeemed 100", "unredeemed 50", "unredeemed 50"],
        ]);
        assert.deepEqual(
          briefBooks?.filter((line) => !line.startsWith("refused")),
          ["late friend 4", "unredeemed 4"],
        );
      }
    });
  }
});
