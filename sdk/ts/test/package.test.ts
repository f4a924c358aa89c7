import assert from "node:assert/strict";
import { copyFile, mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { LocalNetwork, repository, run } from "./network.js";

test("the packed SDK, installed in an empty project, runs the README's program", async (t) => {
  const local = await LocalNetwork.start("--round", "250ms", "--replicas", "1");
  t.after(() => local.stop());
  const project = join(local.scratch, "wallet");
  await mkdir(project);
  const within = (command: string, ...args: string[]) => run(command, args, { cwd: project });

  const sdk = join(repository, "sdk/ts");
  const packed = await run("npm", ["pack", "--silent", "--pack-destination", project], { cwd: sdk });
  await writeFile(join(project, "package.json"), '{"type": "module"}');
  // With the checkout's lock, npm finds each dependency in its cache, and needs no registry. It installs only the SDK's.
  await copyFile(join(repository, "package-lock.json"), join(project, "package-lock.json"));
  const quietly = ["--prefer-offline", "--fetch-retries=0", "--no-audit", "--no-fund"];
  await within("npm", "install", "--prefix", project, ...quietly, `./${packed.stdout.trim()}`);

  const program = /```js\n(.*?)```/s.exec(await readFile(join(sdk, "README.md"), "utf8"))?.[1];
  assert(program);
  await writeFile(join(project, "wallet.js"), program);
  await writeFile(join(project, "network.json"), await readFile(local.file));
  assert.match((await within(process.execPath, "wallet.js")).stdout, /^admit\nused\nspent\n$/);
  assert.equal(
    (await local.command("verify", "--network", local.file, join(project, "proof.json"))).outcome,
    "certified",
  );

  // The same program is strict TypeScript against the packed declarations.
  await writeFile(join(project, "wallet.ts"), program);
  const types = ["--typeRoots", join(repository, "node_modules/@types"), "--types", "node"];
  await within(
    join(repository, "node_modules/.bin/tsc"),
    "--strict",
    "--noEmit",
    "--module",
    "nodenext",
    ...types,
    "wallet.ts",
  );
});
