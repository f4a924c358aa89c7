// Links and passes that the command line makes, in this SDK's wallets and gates.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, P256OwnerKey } from "../src/node.js";
import { admit, amountOf, newSeed, parseLink, sameTerms, type Terms, Wallet } from "../src/voucher/index.js";
import { LocalNetwork } from "./network.js";
import { MemoryStore, pay } from "./vouchers.js";

const local = await LocalNetwork.start("--replicas", "1");
const client = new Client(local.network);
after(async () => {
  client.close();
  await local.stop();
});

const open = (seed = newSeed(), store = new MemoryStore()) => Wallet.open({ client, seed, store });
const issuer = (command: string, ...args: string[]) =>
  local.command("voucher", command, "--network", local.dir, "--wallet", join(local.dir, "club"), ...args);

async function issue(text: string, count: number) {
  const [file, termsFile] = [join(local.dir, `${text}.txt`), join(local.dir, `${text}.json`)];
  const issued = await issuer("issue", "--text", text, "--amount", "1", "--count", `${count}`, "--links", file);
  await writeFile(termsFile, JSON.stringify(issued));
  const links = (await readFile(file, "utf8")).trim().split("\n");
  return { file, termsFile, links, ticket: amountOf(parseLink(links[0] ?? ""), 1) };
}

test("a link has one winner, who finds its claim again with only the seed", async () => {
  const { file, links, ticket } = await issue("race", 2);
  const [first = "", second = ""] = links;
  const seeds = [newSeed(), newSeed()];
  const wallets = await Promise.all(seeds.map((seed) => open(seed)));
  const mailed = `https://example.com/#${first.slice(0, 60)}\r\n ${first.slice(60)}\n`;
  const outcomes = await Promise.all(
    wallets.map((w) =>
      w.claim(mailed).then(
        () => "won",
        ({ code }) => code,
      ),
    ),
  );
  assert.deepEqual([...outcomes].sort(), ["claimed", "won"]);
  assert.deepEqual(
    wallets.map((w) => w.balance(ticket)),
    outcomes.map((o) => Number(o === "won")),
  );
  const restored = await open(seeds[outcomes.indexOf("won")]);
  await restored.claim(first);
  assert.equal(restored.balance(ticket), 1);
  const [seed, chip] = [seeds[outcomes.indexOf("won")] ?? newSeed(), await P256OwnerKey.generate()];
  const withChip = await Wallet.open({ client, seed, store: new MemoryStore(), chip });
  await withChip.claim(first);
  assert.equal(withChip.balance(ticket), 1);

  for (const before of [first, first.slice(0, 40), first.slice(10)])
    await assert.rejects(restored.claim(`${before}\n${second}`), { code: "malformed" });
  assert.deepEqual(parseLink(`<${second}> ${second}`), parseLink(second));
  await assert.rejects(restored.claim(second.slice(0, -9)), { code: "malformed" });
  await assert.rejects(restored.claim(`${second.slice(0, 20)}${first.slice(20)}`), { code: "counterfeit" });
  assert.equal((await issuer("take-back", "--links", file)).taken_back, 1);
  await assert.rejects(restored.claim(second), /taken back/);
});

test("a ticket is checked in, and its pass admits once", async () => {
  const { termsFile, links, ticket } = await issue("final", 1);
  const [phone, door] = [await open(), await open()];
  await phone.claim(links[0] ?? "");
  const payment = await pay(phone, await door.invoiceTo(ticket, "north"));
  assert.throws(() => door.passRequest(payment), { code: "foreign" });
  const request = Buffer.from(phone.passRequest(payment)).toString("base64url");
  const granted = await issuer("grant-pass", "--terms", termsFile, "--group", "north", request);
  const [pass, listed] = [Buffer.from(String(granted.pass), "base64url"), new Set<string>()];
  const add = async (id: string) => listed.size < listed.add(id).size;
  const takes = (wanted: Terms) => (terms: Terms) => sameTerms(terms, wanted);
  const gate = { network: local.network.id, issuer: ticket.issuer, group: "north", takes: takes(ticket), add };
  await assert.rejects(admit({ ...gate, takes: takes({ ...ticket, text: "semi-final" }) }, pass), { code: "foreign" });
  await assert.rejects(admit({ ...gate, takes: undefined as never }, pass), /which tickets/);
  for (const at of pass.keys())
    await assert.rejects(
      admit(
        gate,
        pass.map((byte, i) => byte ^ Number(i === at)),
      ),
    );
  await assert.rejects(admit({ ...gate, group: "south" }, pass), { code: "foreign" });
  await assert.rejects(admit({ ...gate, issuer: phone.issuer }, pass), { code: "counterfeit" });
  assert.equal((await admit(gate, pass)).text, "final");
  await assert.rejects(admit(gate, pass), { code: "used" });
});

test("a chip's claim is the wallet's on its other devices", async () => {
  const [[link = ""], seed, store] = [(await issue("chip", 1)).links, newSeed(), new MemoryStore()];
  const tablet = await open(seed, store);
  await (await Wallet.open({ client, seed, store, chip: await P256OwnerKey.generate() })).claim(link);
  await tablet.claim(link);
  await assert.rejects((await open()).claim(link), { code: "claimed" });
});
