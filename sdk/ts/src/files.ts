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

export async function sync(handle: FileHandle): Promise<void> {
  if (--freeThreads < 0) await new Promise<void>((resolve) => waitingToSync.push(resolve));
  try {
    await handle.sync();
  } finally {
    freeThreads++;
    waitingToSync.shift()?.();
  }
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

export async function syncFolder(folder: string, by = sync): Promise<void> {
  const handle = await open(folder, process.platform === "win32" ? "r+" : "r"); // Windows syncs only what it may write
  await by(handle).finally(() => handle.close());
}

/** Makes a folder's own name durable. One in a parent that the program may not read was made for it by someone else. */
export function syncName(folder: string, by = sync): Promise<void> {
  return syncFolder(join(folder, ".."), by).catch(unless("EACCES", "EPERM"));
}

/** Throws any failure but those with these codes. */
export function unless(...codes: string[]) {
  return (error: NodeJS.ErrnoException) => {
    if (!codes.includes(error.code ?? "")) throw error;
    return undefined;
  };
}
