import assert from "node:assert/strict";
import { chmod, mkdir, mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { scansInFolder } from "../src/folder.js";

const NOBODY = 65534;

// This has a file to itself, as it changes the process's user and working folder.
test("a folder of scans need not read its parent", async (t) => {
  const parent = await mkdtemp(join(tmpdir(), "scans-"));
  const root = process.geteuid?.() === 0;
  t.after(async () => {
    if (root) process.seteuid?.(0);
    await chmod(parent, 0o700);
    await rm(parent, { recursive: true });
  });
  process.chdir(parent);
  await mkdir("scans");
  await chmod("scans", 0o777);
  await chmod(parent, 0o333);
  if (root) process.seteuid?.(NOBODY); // root reads any folder
  await scansInFolder("scans").add("scan");
  await assert.rejects(scansInFolder("new").add("scan"), { code: "EACCES" });
});
