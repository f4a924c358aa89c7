// The SDK's wallet in a real browser, which this folder's tests already have.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { build } from "esbuild";
import { type BrowserContext, chromium } from "playwright-core";
import { LocalNetwork, run } from "../../../../../sdk/ts/test/network.js";

test("two tabs share a wallet, which outlasts the browser", async (t) => {
  const [local, profile] = [await LocalNetwork.start("--replicas", "1"), await mkdtemp(join(tmpdir(), "profile-"))];
  const site = createServer((_, response) => response.setHeader("Content-Type", "text/html").end("<body></body>"));
  await once(site.listen(0, "127.0.0.1"), "listening");
  const executablePath = process.env.CHROMIUM ?? (await run("which", ["chromium"])).stdout.trim();
  const launch = () =>
    chromium.launchPersistentContext(profile, { executablePath, args: ["--disable-gpu", "--disable-quic"] });
  let browser = await launch();
  t.after(async () => {
    site.close();
    await browser.close();
    await local.stop();
    await rm(profile, { recursive: true, force: true, maxRetries: 5 });
  });

  const [file, bank] = [join(local.dir, "links.txt"), ["--network", local.dir, "--wallet", join(local.dir, "bank")]];
  await local.command("voucher", "issue", ...bank, "--text", "EUR", "--amount", "10", "--count", "1", "--links", file);
  const contents = `
    import { Client, parseNetwork } from "@keelstone/sdk";
    import { amountOf, browserStore, parseLink, Wallet } from "@keelstone/sdk/voucher";
    const client = new Client(parseNetwork(${JSON.stringify(await readFile(join(local.dir, "network.json"), "utf8"))}));
    const link = ${JSON.stringify(await readFile(file, "utf8"))}, terms = parseLink(link);
    const open = (seed) => Wallet.open({ client, seed: new Uint8Array(32).fill(seed), store: browserStore() });
    const wallets = Promise.all([open(1), open(2)]);
    globalThis.claim = async () => (await wallets)[0].claim(link);
    globalThis.balances = async () => Promise.all((await wallets).map(async (w) => (await w.sync(), w.balance(terms))));
    globalThis.pay = async (amount) => {
      const [phone, till] = await wallets, sale = await till.invoice(amountOf(terms, amount));
      const payment = await phone.sign(sale.invoice);
      await sale.collect(payment);
      await phone.wait(payment);
    };`;
  const bundle = await build({ stdin: { contents, resolveDir: "." }, bundle: true, format: "iife", write: false });
  const newTab = async (context: BrowserContext) => {
    const tab = await context.newPage();
    await tab.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}/`);
    await tab.addScriptTag({ content: bundle.outputFiles[0]?.text });
    return tab;
  };

  const [first, second] = [await newTab(browser), await newTab(browser)];
  await first.evaluate("claim()");
  assert.deepEqual(await second.evaluate("balances()"), [10, 0]);
  await second.evaluate("pay(3)");
  assert.deepEqual(await first.evaluate("balances()"), [7, 3]);

  // A dialog stops the first tab just after it has asked for a write, as a phone does when it suspends one.
  await first.evaluate(`{
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (...record) {
      IDBObjectStore.prototype.put = put;
      queueMicrotask(alert);
      return put.apply(this, record);
    };
  }`);
  const [suspended, paid] = [first.waitForEvent("dialog"), first.evaluate("pay(2)")];
  const dialog = await suspended;
  const stalled = 'new Promise((resolve) => setTimeout(resolve, 25000, "stalled"))';
  assert.deepEqual(await second.evaluate(`Promise.race([balances(), ${stalled}])`), [7, 3]);
  await dialog.dismiss();
  await paid;
  await browser.close();
  browser = await launch();
  assert.deepEqual(await (await newTab(browser)).evaluate("balances()"), [5, 5]);
});
