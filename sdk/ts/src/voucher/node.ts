// The parts of the voucher library that need Node. Their files are those of the Go package's Folder and SeedFile.

import { randomUUID } from "node:crypto";
import { link, lstat, mkdir, readdir, readFile, rename, rm, rmdir } from "node:fs/promises";
import { basename, join } from "node:path";
import { replaceFile, syncFolder, syncName, unless } from "../files.js";
import { fromHex, hashOf, toHex } from "../verify/bytes.js";
import { causedBy } from "./errors.js";
import { newSeed } from "./keys.js";
import type { Store } from "./store.js";

/** A store with a file for each record, in a folder that it makes when it first writes. */
export function folderStore(folder: string): Store {
  // The account is hashed, since paths turn up in error messages.
  const path = (account: string, name = "") => join(folder, hashOf(account).slice(0, 32), name);
  return {
    async put(account, name, data) {
      await mkdir(path(account), { recursive: true, mode: 0o700 });
      // Each time, since whoever made the two folders may not have synced their names yet.
      await Promise.all([syncFolder(folder), syncName(folder), replaceFile(path(account, name), data)]);
    },
    get: (account, name) =>
      readFile(path(account, name)).catch((error) => {
        if (error.code === "EIO") throw causedBy("damaged", error);
        return unless("ENOENT")(error);
      }),
    list: async (account) => (await readdir(path(account)).catch(unless("ENOENT"))) ?? [],
    delete: (account, name) => rm(path(account, name), { force: true }),
  };
}

/** Reads a seed of 64 hex digits. If the file is not there, it first writes a new seed to it. */
export async function seedFile(path: string): Promise<Uint8Array> {
  const text = (await readFile(path, "utf8").catch(unless("ENOENT"))) ?? (await createSeed(path));
  // Each time, since whoever made the file may not have synced its name.
  await syncName(path).catch(unless("EINVAL", "ENOTSUP"));
  return fromHex(text.replace(/\s/g, ""), `the seed in ${path}`, 32);
}

/** It never replaces a file, so two programs that race cannot get different seeds. */
async function createSeed(path: string): Promise<string> {
  const [draft, text] = [`${path}.${randomUUID()}`, `${toHex(newSeed())}\n`];
  await replaceFile(draft, text);
  await link(draft, path)
    .catch(() => renameByClaim(draft, path))
    .finally(() => rm(draft, { force: true }));
  return readFile(path, "utf8");
}

/**
 * For a file system with no hard links, as in Go. A rename replaces a file, but never a folder that has one. So a file
 * takes the name only from such a folder, the claim, which holds one at a time. Whoever finds a file there moves it on,
 * so a crash leaves no lock, and the name is never given to a part of a file.
 */
async function renameByClaim(draft: string, path: string): Promise<void> {
  const [name, own, claim] = [basename(draft), `${draft}.claim.tmp`, `${path}.claim.tmp`];
  const dropIfEmpty = () => rmdir(claim).catch(() => {});
  await mkdir(own, { mode: 0o700 });
  try {
    await rename(draft, join(own, name));
    await dropIfEmpty();
    await rename(own, claim).catch(unless("EEXIST", "ENOTEMPTY", "EPERM"));
    const [first] = (await readdir(claim).catch(unless("ENOENT"))) ?? [];
    const taken = await lstat(path).catch(unless("ENOENT"));
    if (first && !taken) await rename(join(claim, first), path).catch(unless("ENOENT"));
  } finally {
    await Promise.all([rm(own, { recursive: true, force: true }), rm(join(claim, name), { force: true })]);
    await dropIfEmpty();
  }
}
