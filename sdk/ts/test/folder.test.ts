import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import fs from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { scansInFolder } from "../src/node.js";

const scratch = await fs.mkdtemp(join(tmpdir(), "keelstone-ts-"));
after(() => fs.rm(scratch, { recursive: true }));

test("a folder with no descriptors keeps its record", async (t) => {
  const scans = scansInFolder(join(scratch, "short"));
  await scans.add("scan");
  for (const call of ["open", "readFile", "writeFile"] as const) {
    t.mock.method(fs, call, () => Promise.reject(Object.assign(new Error("too many files"), { code: "EMFILE" })));
  }
  syncBuiltinESMExports();
  try {
    await assert.rejects(scans.take("scan"), /too many files/);
  } finally {
    t.mock.restoreAll();
    syncBuiltinESMExports();
  }
  assert.equal(await scans.take("scan"), true);
});

test("a gate that dies while it syncs leaves a record that is found, and cannot be taken", async (t) => {
  const [folder, left] = [join(scratch, "dying"), join(scratch, "left")];
  await scansInFolder(folder).add("scan");
  const handle = await fs.open(folder);
  await handle.close();
  t.mock.method(Object.getPrototypeOf(handle), "sync", () => fs.cp(folder, left, { recursive: true }), { times: 1 });
  assert.equal(await scansInFolder(folder).take("scan"), true);
  assert.equal((await fs.readdir(left)).length, 1);
  assert.equal(await scansInFolder(left).has("scan"), true);
  assert.equal(await scansInFolder(left).take("scan"), false);
});

test("the removal of a record's last trace is synced too", { timeout: 30_000 }, async (t) => {
  const folder = join(scratch, "synced");
  await scansInFolder(folder).add("scan");
  const handle = await fs.open(folder);
  await handle.close();
  await new Promise<void>((resolve) => {
    t.mock.method(Object.getPrototypeOf(handle), "sync", async () => readdirSync(folder).length === 0 && resolve());
    scansInFolder(folder).take("scan");
  });
});
