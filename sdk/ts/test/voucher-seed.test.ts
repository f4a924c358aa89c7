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

test("with no hard links, racing programs get one seed, and a crash leaves a whole one or none", async (t) => {
  const folder = await fs.mkdtemp(join(tmpdir(), "seeds-"));
  t.after(() => fs.rm(folder, { recursive: true }));
  t.mock.method(fs, "link", () => Promise.reject(Object.assign(new Error("not permitted"), { code: "EPERM" })));
  syncBuiltinESMExports();
  for (let race = 0; race < 20; race++) {
    const seeds = await Promise.all(Array.from({ length: 8 }, () => seedFile(join(folder, `${race}`))));
    assert.deepEqual(seeds, Array(8).fill(await seedFile(join(folder, `${race}`))));
  }
  assert.equal((await fs.readdir(folder)).length, 20);

  const [claimed, moved, left] = [join(folder, "claimed"), join(folder, "moved"), Buffer.from(newSeed())];
  for (const path of [claimed, moved]) await fs.mkdir(`${path}.claim.tmp`);
  await fs.writeFile(join(`${claimed}.claim.tmp`, "draft"), left.toString("hex"));
  assert.deepEqual(Buffer.from(await seedFile(claimed)), left);
  assert.deepEqual(await seedFile(moved), await seedFile(moved));
  assert.equal((await fs.readdir(folder)).length, 22);
});
