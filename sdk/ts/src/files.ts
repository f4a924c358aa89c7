import { randomUUID } from "node:crypto";
import { type FileHandle, open, rename, rm } from "node:fs/promises";
import { dirname, join } from "node:path";

/**
 * Gives a file new contents, which only its owner can read. It resolves once they would survive a power cut, and never
 * leaves a part of them at the path.
 */
export async function replaceFile(path: string, contents: string | Uint8Array): Promise<void> {
  const draft = `${path}.${randomUUID()}.tmp`;
  try {
    await writeSynced(draft, contents);
    await rename(draft, path);
  } catch (error) {
    await rm(draft, { force: true });
    throw error;
  }
  await syncFolder(dirname(path));
}

/** Node's pool has four threads. Name lookups and WebCrypto need one, however slow the disk is. */
let freeThreads = 3;
const waitingToSync: (() => void)[] = [];

/** The work never begins before this has returned. */
async function inTurn(work: () => Promise<void>): Promise<void> {
  await (--freeThreads < 0 && new Promise<void>((resolve) => waitingToSync.push(resolve)));
  try {
    await work();
  } finally {
    freeThreads++;
    waitingToSync.shift()?.();
  }
}

export function sync(handle: FileHandle): Promise<void> {
  return inTurn(() => handle.sync());
}

async function writeSynced(path: string, contents: string | Uint8Array): Promise<void> {
  const handle = await open(path, "w", 0o600);
  try {
    await handle.writeFile(contents);
    await sync(handle);
  } finally {
    await handle.close();
  }
}

/** By folder, the sync that has yet to begin. It covers every change so far, so a crowd of callers makes no queue. */
const comingSyncs = new Map<string, Promise<void>>();

export function syncFolder(folder: string): Promise<void> {
  const coming =
    comingSyncs.get(folder) ??
    inTurn(() => {
      comingSyncs.delete(folder);
      return syncFolderAtOnce(folder);
    });
  comingSyncs.set(folder, coming);
  return coming;
}

/** It waits for no turn. */
export async function syncFolderAtOnce(folder: string): Promise<void> {
  const handle = await open(folder, process.platform === "win32" ? "r+" : "r"); // Windows syncs only what it may write
  await handle.sync().finally(() => handle.close());
}

/** Makes a folder's own name durable. One in a parent that the program may not read was made for it by someone else. */
export function syncName(folder: string, by = syncFolder): Promise<void> {
  return by(join(folder, "..")).catch(unless("EACCES", "EPERM"));
}

/** Throws any failure but those with these codes. */
export function unless(...codes: string[]) {
  return (error: NodeJS.ErrnoException) => {
    if (!codes.includes(error.code ?? "")) throw error;
    return undefined;
  };
}
