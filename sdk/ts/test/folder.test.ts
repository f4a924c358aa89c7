import assert from "node:assert/strict";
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
  t.mock.method(Object.getPrototypeOf(handle), "sync", () => fs.cp(folder, left, { recursive: true }));
  assert.equal(await scansInFolder(folder).take("scan"), true);
  assert.equal((await fs.readdir(left)).length, 1);
  assert.equal((await scansInFolder(left).secret("scan"))?.length, 16);
  assert.equal(await scansInFolder(left).take("scan"), false);
});
