// The parts of the voucher library that need Node. Their files are those of the Go package's Folder and SeedFile.

import { randomUUID } from "node:crypto";
import { link, mkdir, open, readdir, readFile, rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { replaceFile, sync, syncFolder, syncName, unless } from "../files.js";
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
  return fromHex(text.replace(/\s/g, ""), `the seed in ${path}`, 32);
}

/** It never replaces a file, so two programs that race cannot get different seeds. */
async function createSeed(path: string): Promise<string> {
  const [draft, text] = [`${path}.${randomUUID()}`, `${toHex(newSeed())}\n`];
  await replaceFile(draft, text);
  await link(draft, path)
    .catch(() => writeInPlace(path, text))
    .catch(unless("EEXIST"))
    .finally(() => rm(draft));
  await syncFolder(dirname(path));
  return readFile(path, "utf8");
}

/** For a file system with no hard links. A crash can leave the file empty, and `seedFile` then refuses it. */
async function writeInPlace(path: string, text: string): Promise<void> {
  const handle = await open(path, "wx", 0o600);
  try {
    await handle.writeFile(text);
    await sync(handle);
  } catch (error) {
    await rm(path);
    throw error;
  } finally {
    await handle.close();
  }
}
