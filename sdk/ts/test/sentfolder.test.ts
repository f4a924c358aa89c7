import assert from "node:assert/strict";
import { appendFile, cp, mkdir, mkdtemp, open, readFile, rename, rm, stat, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { origins } from "../src/client/record.js";
import { hashOf, noteNewKey, OwnerKey, sentInFolder } from "../src/node.js";
import { sleep } from "./clock.js";
import { run } from "./network.js";

async function scratch(t: TestContext): Promise<string> {
  const parent = await mkdtemp(join(tmpdir(), "sent-"));
  t.after(() => rm(parent, { recursive: true }));
  return join(parent, "wallet", "sent");
}

/** All are in the file sent-a. */
const entry = (state: number, call = 0) => ({
  stateId: `a${hashOf(`${state}`).slice(1)}`,
  call: `${call}`.padStart(16, "0"),
});
const has = (folder: string, ...states: number[]) => sentInFolder(folder).has(states.map((n) => entry(n).stateId));

test("a state remains until each of its entries is removed", async (t) => {
  const folder = await scratch(t);
  const sent = sentInFolder(folder);
  assert.deepEqual(await has(folder, 1), [false]);
  await sent.add([entry(1, 1), entry(1, 2), entry(2, 1)]);
  await sent.remove([entry(1, 1), entry(2, 1), entry(3, 2)]);
  assert.deepEqual(await has(folder, 1, 2, 3, 1), [true, false, false, true]);
  const modes = await Promise.all(
    [folder, join(folder, "sent-a")].map(async (path) => (await stat(path)).mode & 0o777),
  );
  assert.deepEqual(modes, [0o700, 0o600]);
  assert((await readFile(join(folder, "sent-a"), "utf8")).startsWith(`\n+${entry(1).stateId} 0000000000000001\n+`));
});

test("what a power cut leaves hides no entry", async (t) => {
  const folder = await scratch(t);
  const sent = sentInFolder(folder);
  for (const [state, torn] of ["\0\0\0\0", `\n-${entry(0).stateId} 000`, "\n+a12", "\xff\r\n"].entries()) {
    await sent.add([entry(state)]);
    await appendFile(join(folder, "sent-a"), torn, "latin1");
  }
  await sent.add([entry(4)]);
  assert.deepEqual(await has(folder, 0, 1, 2, 3, 4, 5), [true, true, true, true, true, false]);
});

test("no entry is lost where one read of a long file ends", async (t) => {
  const folder = await scratch(t);
  const entries = Array.from({ length: 15_000 }, (_, i) => entry(i));
  await sentInFolder(folder).add(entries);
  assert((await sentInFolder(folder).has(entries.map(({ stateId }) => stateId))).every(Boolean));
});

test("processes that share a folder lose none of each other's entries", async (t) => {
  const folder = await scratch(t);
  const program = `
    import { sentInFolder } from ${JSON.stringify(new URL("../src/sent.ts", import.meta.url).href)};
    const sent = sentInFolder(process.argv[1]);
    for (const [i, entry] of JSON.parse(process.argv[2]).entries()) {
      await sent.add([entry]);
      if (i % 4 !== Number(entry.call)) await sent.remove([entry]);
    }`;
  // Each adds all forty states. Three of the four calls keep every fourth state, and nobody keeps the rest.
  const states = [...Array(40).keys()];
  const node = [...process.execArgv, "--input-type=module", "--eval", program, folder];
  await Promise.all(
    [0, 1, 2].map((call) => run(process.execPath, [...node, JSON.stringify(states.map((n) => entry(n, call)))])),
  );
  assert.deepEqual(
    await has(folder, ...states),
    states.map((n) => n % 4 < 3),
  );
});

test("a folder that cannot be used fails, and does not say that it is empty", async (t) => {
  const file = join(await scratch(t), "../../file");
  await writeFile(file, "");
  await assert.rejects(sentInFolder(join(file, "sent")).add([entry(1)]));
  await assert.rejects(has(file, 1), { code: "ENOTDIR" });
});

test("a folder that is moved still knows its keys' births, and a copy does not", async (t) => {
  const [folder, owner] = [await scratch(t), OwnerKey.generate().publicKey];
  await noteNewKey(sentInFolder(folder), owner);
  await sleep(50); // until the disk's coarse clock has moved
  await cp(folder, `${folder}.copy`, { recursive: true, preserveTimestamps: true });
  await rename(folder, `${folder}.moved`);
  const origin = (path: string) => origins.get(sentInFolder(path))?.(false);
  const knows = async (path: string) =>
    sentInFolder(path).has([hashOf(`keelstone/birth1 ${owner} ${await origin(path)}`)]);
  assert.deepEqual((await Promise.all([`${folder}.moved`, `${folder}.copy`, folder].map(knows))).flat(), [
    true,
    false,
    false,
  ]);
});

test("a folder keeps one round for each network", async (t) => {
  const sent = sentInFolder(await scratch(t));
  await sent.saveRound(hashOf("one"), "first");
  await sent.saveRound(hashOf("one"), "second");
  assert.deepEqual([await sent.loadRound(hashOf("one")), await sent.loadRound(hashOf("two"))], ["second", undefined]);
});

// A link to nowhere stands for a full disk: in place of a file, and of the whole folder.
test("a folder remembers an entry that it had no room for", async (t) => {
  for (const blocked of ["sent-a", "."]) {
    const folder = await scratch(t);
    const link = join(folder, blocked);
    await mkdir(dirname(link), { recursive: true });
    await symlink("no/where", link);
    await sentInFolder(folder).add([entry(1)]);
    await rm(link);
    assert.deepEqual(await has(folder, 1, 2), [true, false]);
  }
});

// Node's pool has four threads, which name lookups and WebCrypto need too. The files are real, so the clock is.
test("slow syncs of the record leave Node a thread", async (t) => {
  const folder = await mkdtemp(join(tmpdir(), "sent-"));
  t.after(() => rm(folder, { recursive: true }));
  const handle = await open(folder);
  await handle.close();
  let [syncing, most] = [0, 0];
  t.mock.method(Object.getPrototypeOf(handle), "sync", async () => {
    most = Math.max(most, ++syncing);
    await sleep(100);
    syncing--;
  });
  const entries = [..."0123456789abcdef"].map((digit) => ({ stateId: digit.repeat(64), call: "0".repeat(16) }));
  await sentInFolder(folder).add(entries);
  assert(most < 4, `${most} files were synced at once`);
});
