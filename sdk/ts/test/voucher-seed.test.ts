import assert from "node:assert/strict";
import fs from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { newSeed } from "../src/voucher/index.js";
import { seedFile } from "../src/voucher/node.js";

// This has a file to itself, as it changes a built-in module.
test("a seed is made once on a file system with no hard links", async (t) => {
  const folder = await fs.mkdtemp(join(tmpdir(), "seeds-"));
  t.after(() => fs.rm(folder, { recursive: true }));
  const [own, raced, rivals] = [join(folder, "own"), join(folder, "raced"), Buffer.from(newSeed())];
  const link = t.mock.method(fs, "link", async (_: string, path: string) => {
    if (path === raced) await fs.writeFile(path, rivals.toString("hex"));
    throw Object.assign(new Error("operation not permitted"), { code: "EPERM" });
  });
  syncBuiltinESMExports();
  assert.deepEqual(await seedFile(own), await seedFile(own));
  assert.deepEqual(Buffer.from(await seedFile(raced)), rivals);
  assert.deepEqual([(await fs.readdir(folder)).sort(), link.mock.callCount()], [["own", "raced"], 2]);
  if (process.platform !== "win32") assert.equal((await fs.stat(own)).mode & 0o777, 0o600);
});
