import assert from "node:assert/strict";
import { open } from "node:fs/promises";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { syncFolder } from "../src/files.js";

// Otherwise a gate's scan queues behind all the others' syncs, and they take it for dead.
test("callers share a folder's sync, but never one that began before they came", async (t) => {
  const handle = await open(tmpdir());
  t.after(() => handle.close());
  const late: Promise<void>[] = [];
  const synced = t.mock.method(Object.getPrototypeOf(handle), "sync", async () => {
    if (late.length === 0) late.push(syncFolder(tmpdir()));
  });
  await Promise.all(Array.from({ length: 100 }, () => syncFolder(tmpdir())));
  await Promise.all(late);
  assert.equal(synced.mock.callCount(), 2);
});
