// Drives the explorer in Chromium, against a real network. CHROMIUM names the browser if it is not on PATH.
// With SCREENSHOTS set to a folder, it also saves pictures of each state there.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { Client, encodeBundle, hashOf, OwnerKey, toProofFile } from "@keelstone/sdk";
import { build } from "esbuild";
import { chromium, type Route } from "playwright-core";
import * as pb from "../../../../../sdk/ts/src/generated/keelstone/v1/keelstone_pb.js";
import { Chain } from "../../../../../sdk/ts/test/chain.js";
import { FakeGateway } from "../../../../../sdk/ts/test/gateways.js";
import { LocalNetwork, run, until } from "../../../../../sdk/ts/test/network.js";
import { read, vector } from "../../../../../sdk/ts/test/vectors.js";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? (await run("which", ["chromium"])).stdout.trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
const local = await LocalNetwork.start("--leaves", "200000", "--shards", "2");
const client = new Client(local.network);
after(async () => {
  client.close();
  await browser.close();
  await local.stop();
});

const origin = `${local.network.gateways[0]}/`;
const page = await browser.newPage();
page.setDefaultTimeout(60_000);
const problems: string[] = [];
page.on("pageerror", (error) => problems.push(String(error)));
page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && problems.push(message.text()));
page.on("request", (request) => request.url().startsWith(origin) || problems.push(`fetched ${request.url()}`));
afterEach(() => assert.deepEqual(problems.splice(0), []));

const shows = (selector: string, hasText: string | RegExp) => page.locator(selector, { hasText }).first().waitFor();

async function paste(text: string): Promise<void> {
  await page.getByLabel("State ID").fill(text);
  await page.keyboard.press("Enter");
}

async function dropAll(contents: Record<string, string | object>): Promise<void> {
  const files = Object.entries(contents).map(([name, content]) => ({
    name,
    text: typeof content === "string" ? content : JSON.stringify(content),
  }));
  const dataTransfer = await page.evaluateHandle((files) => {
    const transfer = new DataTransfer();
    for (const { name, text } of files) transfer.items.add(new File([text], name));
    return transfer;
  }, files);
  await page.dispatchEvent("footer", "drop", { dataTransfer });
}

const drop = (name: string, content: string | object) => dropAll({ [name]: content });
const verdict = () => page.locator("#verdict").innerText();

/** Checks that nothing runs off the side, on a small phone in the dark and on a desktop in the light. */
async function look(name: string): Promise<void> {
  for (const [width, colorScheme] of [
    [340, "dark"],
    [1200, "light"],
  ] as const) {
    await page.setViewportSize({ width, height: 800 });
    await page.emulateMedia({ colorScheme });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    const folder = process.env.SCREENSHOTS;
    if (folder) await page.screenshot({ path: join(folder, `${name}-${colorScheme}.png`), fullPage: true });
  }
}

const spend = local.fresh();
const result = await client.spend(spend);
assert(result.outcome === "certified");
const file = toProofFile(result);

test("it shows live rounds, their signers, the nodes and the charts", async () => {
  await page.goto(origin);
  await shows("#condition", "Live");
  await local.command("bench", "--network", local.file, "--rate", "100", "--duration", "3s");
  const latest = await client.latest();
  await shows("#leaves", latest.header.leaves.toLocaleString("en"));
  const row = page.locator("#rounds tr", { hasText: latest.header.root.slice(0, 8) }).first();
  assert.match((await row.locator(".seats").getAttribute("aria-label")) ?? "", /^(\D*\d){5,7}\D*$/);
  await until("every node is ready", async () => (await page.locator("#nodes li.good").count()) === 14);
  await shows("#nodes li", "leader");
  await shows("#wait", / s$/);
  await until("the charts are drawn", async () => (await page.locator(".bar").count()) > 1);
  assert.match((await page.locator(".line.p99").getAttribute("d")) ?? "", /^M[\d.]+ [\d.]+/);
  await look("live");
});

test("it verifies a pasted state ID, draws its path and saves its proof", async () => {
  await paste(` 0x${result.stateId.toUpperCase()} `);
  await shows("#verdict", `Spent in round ${result.round}`);
  await shows("#verdict", spend.payload);
  await shows(".bucket .own", result.stateId.slice(-4));
  const turns = (await page.locator(".level text:first-of-type").allTextContents()).join("");
  assert(turns.length > 8 && BigInt(`0x1${result.stateId}`).toString(2).startsWith(`1${turns}`));
  await look("spent");

  const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Save the proof").click()]);
  assert.equal(download.suggestedFilename(), `proof-${result.stateId.slice(0, 8)}.json`);
  const saved = await download.path();
  assert.equal((await local.command("verify", "--network", local.file, saved)).payload, spend.payload);
  await page.goto(`${origin}#${hashOf("nobody's")}`);
  await shows("#verdict", "Unspent as of round");
  await page.locator("input[type=file]").setInputFiles({ name: "a.json", mimeType: "", buffer: await readFile(saved) });
  await shows("#verdict", `Spent in round ${result.round}`);
});

test("it tells a conflict and a consistency proof apart", async () => {
  const rival = await client.spend(local.sign(spend.source, hashOf("rival")));
  assert(rival.outcome === "conflict");
  await drop("rival.json", toProofFile(rival));
  await shows("#verdict", "Conflict");
  const to = (await client.latest()).header.round;
  await drop("consistency.json", toProofFile(await client.consistency(1, to)));
  await shows("#verdict", `Round ${to} descends from round 1`);
  await look("consistency");
});

test("a round opens by number or by link, and two are compared", async () => {
  const { header, hash } = await client.round(result.round);
  await page.getByLabel("Round number").fill(`${result.round}`);
  await page.keyboard.press("Enter");
  await shows("#verdict", `Round ${result.round} is certified`);
  assert.equal(page.url(), `${origin}#round/${result.round}`);
  await page.reload();
  for (const fact of [header.root, header.previous, hash]) await shows("#verdict", fact);
  await look("round");

  await page.getByLabel("Compare with").fill("0");
  await page.keyboard.press("Enter");
  await shows("#verdict", `Round ${result.round} descends from round 0`);
  await page.reload();
  await shows("#verdict dd", /^1$/);
  await page.locator("#verdict").getByRole("link", { name: "0", exact: true }).click();
  await shows("#verdict", "Round 0 is the genesis");
  await page.locator("#rounds a").first().click();
  await shows("#verdict", "is certified");

  await page.goto(`${origin}#round/1,000,000`);
  await shows("#verdict", "did not give round 1,000,000");
  for (const bad of ["-1", "1.5", "1e3", "1/x", "1/2/3", "%"]) {
    await page.goto(origin);
    await page.goto(`${origin}#round/${bad}`);
    await shows("#verdict", "That is not a round");
  }
});

test("the address bar asks what the page answers", async () => {
  const unspent = hashOf("nobody's");
  await page.goto(`${origin}#${unspent}`);
  await shows("#verdict", "Unspent");
  await paste(result.stateId);
  await shows("#verdict", "Spent in round");
  assert.equal(page.url(), `${origin}#${result.stateId}`);
  await page.goBack();
  await shows("#verdict", "Unspent");
  assert.equal(await page.getByLabel("State ID").inputValue(), unspent);
  await drop("a.json", file);
  await shows("#verdict", "a.json");
  assert.equal(page.url(), origin);
});

test("no verdict stays under another ID, or arrives under it late", async () => {
  await paste(result.stateId);
  await shows("#verdict", "Spent in round");
  await page.getByLabel("State ID").fill(hashOf("another"));
  assert.equal(await verdict(), "");
  assert.equal(page.url(), origin);

  await page.route("**/Lookup", async (route) => {
    await page.getByLabel("State ID").fill(hashOf("another"));
    await route.continue();
  });
  await Promise.all([page.waitForEvent("requestfinished", (r) => r.url().endsWith("/Lookup")), paste(result.stateId)]);
  await page.unrouteAll({ behavior: "wait" });
  await shows("#rounds a", new RegExp(`^${(await client.latest()).header.round + 1}$`));
  assert.equal(await verdict(), "");
});

test("every dropped file is checked", async () => {
  await page.goto(origin);
  await dropAll({ "good.json": file, "bad.json": { ...file, proof: "00" } });
  await shows("#verdict > .bad", "2 files: 1 not verified");
  await shows("#verdict article", /Spent in round.*good\.json/);
  await shows("#verdict article", "bad.json does not verify");
  await look("files");
  await dropAll(Object.fromEntries(Array.from({ length: 21 }, (_, i) => [`${i}.json`, file])));
  await shows("#verdict", "None of the 21 files was checked");
});

test("a file is checked though it is dropped while the page loads, or before the form is painted", async () => {
  const dropping = `() => {
    const dataTransfer = new DataTransfer();
    dataTransfer.items.add(new File(["{}"], "early.json"));
    document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
  }`;
  const whenShown = `void new MutationObserver((_, observer) => (observer.disconnect(), (${dropping})()))
    .observe(document.getElementById("app"), { childList: true })`;
  for (const script of [`(${dropping})()`, whenShown]) {
    await page.route("**/network.json", (route) => page.evaluate(script).then(() => route.continue()), { times: 1 });
    await page.goto(origin);
    await shows("#verdict", "early.json");
  }
});

test("a file is checked though it is dropped before the script has come", async () => {
  const early = { name: "earlier.json", mimeType: "", buffer: Buffer.from("{}") };
  const script = new Promise<Route>((resolve) => void page.route("**/app.js", resolve));
  await page.goto("about:blank");
  await page.goto(origin, { waitUntil: "commit" });
  await page.locator("#loading input").setInputFiles(early);
  await (await script).continue();
  await page.unroute("**/app.js");
  await shows("#verdict", "earlier.json");
});

test("a link to a later round opens once that is certified, and keeps the keyboard's focus", async () => {
  const later = (await client.latest()).header.round + 4;
  await page.goto(`${origin}#round/${later}`);
  await shows("#verdict", `Round ${later} is certified`);
  await page.getByText("Previous round").focus();
  await page.keyboard.press("Enter");
  await shows("#verdict", `Round ${later - 1} is certified`);
  assert.equal(await page.evaluate(() => document.activeElement?.id), "verdict");
  await page.goto(`${origin}#round/0`);
  await shows("#verdict", /is the genesis.*the network's start/);
});

test("seven windows of one browser are all live", async (t) => {
  const windows = await browser.newContext();
  t.after(() => windows.close());
  windows.setDefaultTimeout(60_000);
  for (let i = 0; i < 7; i++) {
    const other = await windows.newPage();
    await other.goto(origin);
    await other.locator("#condition", { hasText: "Live" }).waitFor();
  }
});

test("it says so if network.json hangs, and then starts", async () => {
  await page.route("**/network.json", () => {});
  await page.goto(origin);
  await shows("#condition", /Connecting|Unreachable/);
  await shows(".banner", "The explorer cannot start").finally(() => page.unroute("**/network.json"));
  await page.getByLabel("State ID").waitFor();
});

test("an answer's age does not depend on the visitor's clock", async (t) => {
  const fast = await browser.newPage();
  t.after(() => fast.close());
  fast.setDefaultTimeout(60_000);
  await fast.addInitScript("{ const now = Date.now; Date.now = () => now() + 3600_000; }");
  await fast.goto(`${origin}#${hashOf("nobody's")}`);
  assert.doesNotMatch(await fast.locator("#verdict .banner", { hasText: /^Unspent/ }).innerText(), /a while ago/);
});

test("a file about another state says so, and leaves the typed ID", async () => {
  await page.getByLabel("State ID").fill(hashOf("mine"));
  await drop("theirs.json", file);
  await shows("#verdict .bad", "theirs.json is about another state");
  assert.equal(await page.getByLabel("State ID").inputValue(), hashOf("mine"));
  assert.equal(await page.locator("#verdict article > .spent").count(), 0);
  await look("unrelated");
  await page.getByLabel("State ID").fill(`0x${result.stateId.toUpperCase()}`);
  await drop("mine.json", file);
  await shows("#verdict article > .spent", "Spent in round");
});

test("a file about another state says so, also if it is dropped while a state's link loads", async () => {
  const mine = hashOf("mine");
  const dropping = `() => {
    const dataTransfer = new DataTransfer();
    dataTransfer.items.add(new File([${JSON.stringify(JSON.stringify(file))}], "theirs.json"));
    document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
  }`;
  const expectUnrelated = async () => {
    await shows("#verdict", "Spent in round");
    assert.match(await verdict(), /^theirs.json is about another state/);
    assert.equal(await page.getByLabel("State ID").inputValue(), mine);
    assert.equal(await page.locator("#verdict article > .spent").count(), 0);
  };
  const whenShown = `void new MutationObserver((_, observer) => (observer.disconnect(), (${dropping})()))
    .observe(document.getElementById("app"), { childList: true })`;
  for (const script of [`(${dropping})()`, whenShown]) {
    await page.goto("about:blank");
    await page.route("**/network.json", (route) => page.evaluate(script).then(() => route.continue()), { times: 1 });
    await page.goto(`${origin}#${mine}`);
    await expectUnrelated();
  }
  // On a page that has loaded, between following the link and drawing its ID.
  await page.getByLabel("State ID").fill("");
  await page.evaluate(`history.replaceState(null, "", "#${mine}");
    dispatchEvent(new HashChangeEvent("hashchange"));
    (${dropping})()`);
  await expectUnrelated();
});

test("spent and unspent differ in more than colour", async () => {
  const looksOf = async (id: string, word: RegExp) => {
    await paste(id);
    return page.locator("#verdict .banner", { hasText: word }).evaluate((banner) => {
      const { backgroundColor, borderStyle } = getComputedStyle(banner);
      return { filled: backgroundColor.startsWith("rgb("), borderStyle };
    });
  };
  assert.deepEqual(await looksOf(result.stateId, /^Spent/), { filled: true, borderStyle: "solid" });
  assert.deepEqual(await looksOf(hashOf("nobody's"), /^Unspent.*not a payment/), {
    filled: false,
    borderStyle: "dashed",
  });
  assert.doesNotMatch(await verdict(), /did not confirm/);
  await look("unspent");
});

test("with its stream refused it is not live, and claims nothing about spends", async () => {
  await page.route(/WatchRounds|waits\.json/, (route) =>
    route.fulfill({ status: 429, json: { code: "resource_exhausted" } }),
  );
  await page.goto(origin);
  await shows("#round", /\d/);
  assert.equal(await page.locator("#condition").innerText(), "Connecting");
  await shows("#condition", "Not following");
  assert.deepEqual(await page.locator(".empty").allTextContents(), ["No data", "No data"]);
  await look("stalled");
  await page.unrouteAll({ behavior: "wait" });
  await shows("#condition", "Live");
});

test("an empty chart speaks only for the time that it has data for", async () => {
  const samples = (seconds: number) => [seconds, 0].map((ago) => ({ time_ms: Date.now() - 1000 * ago, spends: 0 }));
  for (const [seconds, span] of [
    [20, /last 2\d s$/],
    [62, /last minute$/],
  ] as const) {
    await page.route("**/waits.json", (route) => route.fulfill({ json: samples(seconds) }));
    await page.locator(".empty", { hasText: "No spends through this gateway" }).filter({ hasText: span }).waitFor();
    await page.unrouteAll({ behavior: "wait" });
  }
});

test("with a shard down it is not live", async () => {
  const replicas = ["aggregator-1-0", "aggregator-1-1", "aggregator-1-2"];
  for (const node of replicas) await local.signal(node, "SIGKILL");
  await shows("#condition", "Degraded");
  await shows(".banner", "This gateway hears from no leader of shard 1");
  const said = await page.locator("main > .banner").innerText();
  await shows("#problems li", "Shard 1 has lost 3 of its 3 replicas");
  await look("degraded");
  for (const node of replicas) local.restart(node);
  await shows("#condition", "Live");
  assert.doesNotMatch(said, /Rounds go on/); // without shard 0 they stop, 5 s before a gateway calls them paused
});

test("it shows each state of a bundle", async () => {
  const buffer = Buffer.from(encodeBundle(await client.prove([result.stateId, hashOf("nobody's")])));
  await page.locator("input[type=file]").setInputFiles({ name: "voucher.ksb", mimeType: "", buffer });
  await shows("#verdict", "voucher.ksb, state 2 of 2");
  await shows("#verdict", `Spent in round ${result.round}`);
  await shows("#verdict", "Unspent as of round");
  await look("bundle");
});

test("a heading is true of everything under it", async () => {
  const heading = page.locator("#verdict .banner").first();
  const headed = async (title: string, tone: string) => {
    await shows("#verdict", title);
    assert.deepEqual(
      [await heading.locator("strong").innerText(), await heading.getAttribute("class")],
      [title, `banner ${tone}`],
    );
  };
  await shows("#rate", /^0$/);
  const second = await client.spend(local.fresh());
  await shows("#rate", "under 1");
  const unspent = Array.from({ length: 62 }, (_, i) => hashOf(`nobody's ${i}`));
  const buffer = Buffer.from(encodeBundle(await client.prove([result.stateId, second.stateId, ...unspent])));
  await page.getByLabel("State ID").fill("");
  await page.locator("input[type=file]").setInputFiles({ name: "voucher.ksb", mimeType: "", buffer });
  await headed("64 states: 62 unspent, 2 spent", "warn");
  assert.equal(await page.locator("#verdict .bucket").count(), 0);
  await page.getByText("Show it").first().click();
  await shows(".bucket .own", result.stateId.slice(-4));

  const rival = await client.spend(local.sign(spend.source, hashOf("rival")));
  const late = await client.spend(
    OwnerKey.generate().sign(local.network.id, hashOf("late"), hashOf("bob"), { lastRound: 1 }),
  );
  assert(rival.outcome === "conflict" && late.outcome === "expired");
  await dropAll({ "late.json": toProofFile(late), "rival.json": toProofFile(rival) });
  await headed("2 files: 1 in conflict, 1 expired", "warn");
  await look("no-payments");
  await dropAll({ "a.json": file, "copy.json": file });
  await headed("2 files: 1 spent, 1 repeated", "plain");
});

test("a wait is shown only as exactly as it is known", async () => {
  for (const [from, to, text] of [
    [20_000, 30_000, /^20–30 s$/],
    [750, 1000, /^0.75–1 s$/],
    [60_000, 0, /^over 60 s$/],
  ] as const) {
    const json = [{ time_ms: Date.now(), spends: 1, p50_ms: from, p99_ms: from, p99_from_ms: from, p99_to_ms: to }];
    await page.route("**/waits.json", (route) => route.fulfill({ json }));
    await shows("#wait", text);
    if (!to) await shows("h2", "longer waits are drawn as 60 s");
    await look(`wait-${from}`);
    await page.unrouteAll({ behavior: "wait" });
  }
});

test("the verdict under an ID is that ID's, wherever it stands in a bundle", async () => {
  const mine = hashOf("nobody's");
  const buffer = Buffer.from(encodeBundle(await client.prove([result.stateId, mine])));
  await page.getByLabel("State ID").fill(mine);
  await page.locator("input[type=file]").setInputFiles({ name: "voucher.ksb", mimeType: "", buffer });
  await shows("#verdict", "voucher.ksb, state 2 of 2");
  assert.match(await page.locator("#verdict .banner").first().innerText(), /^Unspent/);
  assert.equal(await page.locator("#verdict .spent").count(), 1);
  assert.equal(await page.locator("#verdict .unrelated .spent").count(), 1);
  await look("bundle-with-id");
});

test("on a small phone the verdict comes into view", async () => {
  await page.setViewportSize({ width: 320, height: 480 });
  for (const ask of [() => page.goto(`${origin}#${result.stateId}`), () => drop("a.json", file)]) {
    await page.goto("about:blank");
    await page.goto(origin);
    await shows("#condition", "Live");
    await ask();
    await shows("#verdict", "Spent in round");
    await until("the verdict is on the screen", async () => {
      const box = await page.locator("#verdict .banner").boundingBox();
      return box !== null && box.y >= -1 && box.y + box.height <= 481 && box.x + box.width <= 320;
    });
  }
  await look("phone");
});

test("it shows a P-256 spend dead only from its last round on", async () => {
  const other = await browser.newPage();
  await other.route("**/network.json", (route) => route.fulfill({ body: read("network") }));
  await other.goto(origin);
  for (const [name, hasText] of [
    ["unspent in its last round", /dead for good.*P-256 owner/],
    ["unspent before its last round", /Unspent as of round 3.*Its last round4/],
  ] as const) {
    const buffer = Buffer.from(JSON.stringify(vector("files_v2", name).file));
    await other.locator("input[type=file]").setInputFiles({ name, mimeType: "", buffer });
    await other.locator("#verdict", { hasText }).waitFor();
  }
  await other.close();
});

test("a file whose signers have retired needs a refresh, and shows no answer", async () => {
  const other = await browser.newPage();
  await other.route("**/network.json", (route) => route.fulfill({ body: read("network") }));
  await other.goto(origin);
  const { file, handovers } = vector("retired", "forged by five retired keys");
  const buffer = Buffer.from(JSON.stringify({ ...file, handovers }));
  await other.locator("input[type=file]").setInputFiles({ name: "old.json", mimeType: "", buffer });
  await other.locator("#verdict .warn", { hasText: "old.json needs a refresh" }).waitFor();
  assert.doesNotMatch((await other.locator("#verdict").textContent()) ?? "", /Spent in round/);
  assert.equal(await other.getByRole("link", { name: `${file.state_id}` }).getAttribute("href"), `#${file.state_id}`);
  await other.close();
});

test("it says when an answer is not confirmed or is refused, and when the network contradicts itself", async () => {
  const [other, gateway] = [await browser.newPage(), new FakeGateway(new Chain().idleUntil(5))];
  gateway.onLookup = async (id) => gateway.lookUp(id); // as a mirror does, with no confirmation
  await other.route("**/network.json", (route) => route.fulfill({ body: read("network") }));
  await other.route("**/WatchRounds", (route) => route.abort());
  await other.route(/\/(Status|Lookup)$/, async (route) => {
    const [method = "", body] = [route.request().url().split("/").at(-1), route.request().postDataBuffer()];
    const answer = await gateway.fetch(method, body ?? new Uint8Array());
    await route.fulfill({ contentType: "application/proto", body: Buffer.from(await answer.arrayBuffer()) });
  });
  await other.goto(`${origin}#${hashOf("nobody's")}`);
  await other.locator("#verdict", { hasText: /Unspent as of round 5.*did not confirm/ }).waitFor();
  for (const [refusal, hasText] of [
    [pb.Refusal.UNAUTHORIZED, /needs an access token.*keelstone lookup/],
    [pb.Refusal.NO_QUORUM, "This state has no proof while"],
  ] as const) {
    gateway.onLookup = async () => ({ outcome: pb.Outcome.REFUSED, failure: { refusal } });
    await other.goto(`${origin}#${hashOf(`refused ${refusal}`)}`);
    await other.locator("#verdict", { hasText }).waitFor();
  }
  gateway.chain = gateway.chain.backTo(3).stopFor(60_000).idleUntil(5);
  await other.locator("main > .bad", { hasText: /contradicted itself.*round 5/ }).waitFor();
  assert.equal(await other.locator("#condition").innerText(), "Contradiction");
  await other.close();
});

test("bad input gets a reason, and text stays text", async () => {
  await paste("beef");
  await shows("#verdict", "must be 64 hex digits, not 4");
  await drop("altered.json", { ...file, proof: `${file.proof.slice(0, -66)}${hashOf("other")}00` });
  await shows("#verdict", "altered.json does not verify");
  const markup = `<img src=x onerror="alert(1)">${"long".repeat(30)}`;
  await drop(markup, markup);
  await shows("#verdict", `${markup} does not verify`);
  await shows("#verdict", "is not JSON");
  assert.equal(await page.locator("#verdict img").count(), 0);
  await look("bad");
});

test("the SDK spends from a page of another origin, by a call and by a stream", async () => {
  const contents = `
    import { Client, P256OwnerKey, parseNetwork } from "@keelstone/sdk";
    const client = new Client(parseNetwork(${await readFile(local.file, "utf8")}));
    const sent = [client.spend(${JSON.stringify(local.fresh())}), client.stream().spend(${JSON.stringify(local.fresh())})];
    const key = await P256OwnerKey.generate();
    sent.push(client.spend(await key.sign(client.network.id, "${hashOf("source")}", "${hashOf("payload")}")));
    document.body.textContent = (await Promise.all(sent)).map((result) => result.outcome).join();`;
  const bundle = await build({ stdin: { contents, resolveDir: "." }, bundle: true, format: "esm", write: false });
  const site = createServer((_, response) => response.setHeader("Content-Type", "text/html").end("<body></body>"));
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  const wallet = await browser.newPage();
  await wallet.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}/`);
  await wallet.addScriptTag({ type: "module", content: bundle.outputFiles[0]?.text });
  assert.equal(await wallet.locator("body", { hasText: "," }).textContent(), "certified,certified,certified");
  await wallet.close();
  site.close();
});

test("it does not believe a gateway whose round does not verify", async () => {
  const root = Buffer.from((await client.latest()).header.root, "hex");
  await page.route("**/Status", async (route) => {
    const response = await route.fetch();
    const body = await response.body();
    await route.fulfill({ response, body: body.fill(0, body.indexOf(root), body.indexOf(root) + root.length) });
  });
  await shows("#condition", "Not verified");
  await page.unrouteAll({ behavior: "wait" });
  await shows("#condition", "Live");
});

test("it shows paused rounds, and their return", async () => {
  const down = ["certifier-1", "certifier-2", "certifier-5"];
  for (const node of down) await local.signal(node, "SIGKILL");
  await shows(".banner", "hears from 4 of 7");
  await shows("#nodes h3", /Certifiers 4 of 7 (up|ready)/);
  assert.deepEqual(await page.locator("#nodes .bad b").allTextContents(), down);
  await paste(result.stateId);
  await shows("#verdict", `Spent in round ${result.round}`);
  await look("paused");

  // A repeat of a certified spend is answered at once, and says nothing of the wait for a round.
  const repeatedAt = Date.now();
  assert.equal((await client.spend(spend)).outcome, "certified");
  let samples: { time_ms: number; spends: number }[] = [];
  await until("the repeat is sampled", async () => {
    samples = await (await page.waitForResponse("**/waits.json")).json();
    samples = samples.filter((sample) => sample.time_ms >= repeatedAt);
    return samples.length > 1;
  });
  const wait = await page.locator("#wait").innerText();
  local.restart("certifier-1");
  await shows("#condition", "Live");
  assert.equal(wait, "–");
  assert.deepEqual(
    samples.filter((sample) => sample.spends > 0),
    [],
  );
});

test("with three certifiers down a lookup says that rounds are paused, and does not blame the gateway", async () => {
  await local.signal("certifier-0", "SIGKILL"); // two are down already
  await shows("#condition", "Paused");
  await shows(".banner", "hears from 4 of 7");
  await paste("7".repeat(64));
  await shows("#verdict", "has no proof while rounds are paused");
  local.restart("certifier-0");
  await shows("#condition", "Live");
});

test("with five certifiers down, which looks like a cut, it names both causes and blames neither", async () => {
  const down = ["certifier-0", "certifier-3", "certifier-4"]; // two are down already
  for (const node of down) await local.signal(node, "SIGKILL");
  await shows(".banner", /cut off.*most certifiers may be down/);
  await paste("8".repeat(64));
  await shows("#verdict", "has no proof while there is no news of rounds");
  for (const node of down) local.restart(node);
  await shows("#condition", "Live");
});

test("without its gateway it says so, checks files still, and comes back", async () => {
  await local.signal("gateway-0", "SIGKILL");
  await shows(".banner", "The gateway cannot be reached");
  await drop("offline.json", file);
  await shows("#verdict", "offline.json");
  await shows("#verdict", `Spent in round ${result.round}`);
  await paste(result.stateId);
  await shows("#verdict", "The gateway gave no proof");
  await page.getByLabel("Round number").fill("1");
  await page.keyboard.press("Enter");
  await shows("#verdict", "did not give round 1");
  const said = await verdict();
  await look("unreachable");
  local.restart("gateway-0");
  await shows("#condition", "Live");
  await shows("#rounds tbody th", new RegExp(`^${(await client.latest()).header.round + 1}$`));
  assert.match(said, /http:\/\//);
});

test("a gateway that starts alone is neither at round 0 nor unreachable", async () => {
  const { nodes } = await client.status();
  for (const { name } of nodes) await local.signal(name, "SIGKILL").catch(() => {}); // two are down already
  await shows("#condition", "Unreachable");
  local.restart("gateway-0");
  await shows("#condition", "No news");
  await page.reload();
  await shows("#condition", "No news");
  assert.deepEqual(await page.locator(".figures dd").allTextContents(), ["–", "–", "–", "–"]);
  await look("alone");

  // The SDK refuses such a gateway's status if a certifier has been replaced, as round 0 is then of a finished epoch.
  await page.route("**/Status", (route) => route.fulfill({ status: 503, json: { code: "unavailable" } }));
  await page.reload();
  await shows("#condition", "No news");
  await page.unrouteAll({ behavior: "wait" });
});
