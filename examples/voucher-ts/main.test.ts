import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { LocalNetwork, run } from "../../sdk/ts/test/network.js";

test("it prints what the README says", async (t) => {
  const local = await LocalNetwork.start("--round", "250ms", "--replicas", "1");
  t.after(() => local.stop());
  const { stdout } = await run(process.execPath, ["--import", "tsx", "main.ts", local.file]);
  assert.equal(stdout, /```text\n(.*?)```/s.exec(await readFile("../README.md", "utf8"))?.[1]);
});
