// The folder that Go's client keeps too: see docs/reference/requests.md. This file needs Node.

import { type FileHandle, lstat, mkdir, open, readFile, writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import type { RoundStore } from "./client/keeper.js";
import { markers, origins, type Sent, type SentEntry } from "./client/record.js";
import { replaceFile, sync, syncFolder, syncFolderAtOnce, syncName, unless } from "./files.js";
import type { Hash } from "./verify/bytes.js";

/** A line starts with its newline and has a fixed length, so a torn write spoils neither the one before nor the next. */
const LINE = /\n([+-])([0-9a-f]{64}) ([0-9a-f]{16})/g;
const LINE_BYTES = 83;
const READ_BYTES = 1 << 20;

/** Keeps a wallet's record, and its newest round, in a folder, which it makes. The processes of one machine may share it. */
export function sentInFolder(path: string): Sent & RoundStore {
  const folder = resolve(path);
  const roundFile = (network: Hash) => join(folder, `round-${network}.json`);
  let named = false;

  /** Syncs the folder's own name before any file goes in, as Go's client takes a file there to show that. */
  async function makeFolder(): Promise<void> {
    const made = await mkdir(folder, { recursive: true, mode: 0o700 });
    if (made || !named) await syncName(folder);
    named = true;
  }

  async function append(sign: "+" | "-", entries: readonly SentEntry[]): Promise<void> {
    await makeFolder();
    const writes = [...byFile(entries, ({ stateId }) => stateId)].map(async ([name, own]) => {
      const lines = own.map(({ stateId, call }) => `\n${sign}${stateId} ${call}`).join("");
      const handle = await open(join(folder, name), "a", 0o600);
      try {
        // One call, since the system keeps only each single append apart from other processes'.
        const { bytesWritten } = await handle.write(lines);
        if (bytesWritten < lines.length) throw new Error(`${join(folder, name)} took only a part of a write`);
        if (sign === "+") await sync(handle);
      } finally {
        await handle.close();
      }
    });
    await Promise.allSettled(writes); // so that no write outlasts a call that fails
    await Promise.all(writes);
    // Another process may have made a file just now. A folder that has not changed syncs at once.
    if (sign === "+") await syncFolder(folder);
  }

  /** It leaves out the marks of a full disk, which are never removed. */
  async function list(stateIds: readonly Hash[]): Promise<SentEntry[]> {
    const found: SentEntry[][] = [];
    for (const [name, wanted] of byFile(stateIds, (stateId) => stateId)) {
      const handle = await open(join(folder, name)).catch(unless("ENOENT"));
      if (handle) found.push(await remainingIn(handle, new Set(wanted)).finally(() => handle.close()));
    }
    return found.flat();
  }

  const sent: Sent & RoundStore = {
    add: (entries) => append("+", entries).catch((error) => mark(folder, entries).catch(() => Promise.reject(error))),
    remove: (entries) => append("-", entries),
    list,
    async has(stateIds) {
      const remaining = new Set((await list(stateIds)).map(({ stateId }) => stateId));
      return Promise.all(stateIds.map((stateId) => remaining.has(stateId) || isMarked(folder, stateId)));
    },
    loadRound: (network) => readFile(roundFile(network), "utf8").catch(unless("ENOENT", "ENOTDIR")),
    async saveRound(network, text) {
      await makeFolder();
      await replaceFile(roundFile(network), text);
    },
  };
  markers.set(sent, (entries) => mark(folder, entries));
  // The change time of a file that nothing writes. No program that copies files can set that.
  origins.set(sent, async (create) => {
    const path = join(folder, "origin");
    let stat = await lstat(path, { bigint: true }).catch(unless("ENOENT"));
    if (!stat && create) {
      await makeFolder();
      await writeFile(path, "", { flag: "wx", mode: 0o600 }).catch(unless("EEXIST"));
      stat = await lstat(path, { bigint: true });
    }
    return `${(process.platform === "win32" ? stat?.birthtimeNs : stat?.ctimeNs) ?? "none"}`;
  });
  return sent;
}

/** One place is beside the folder, as a full disk takes no new folder. */
function markPaths(folder: string, stateId: Hash): [string, string] {
  const name = `mark-${stateId.slice(0, 8)}`;
  return [join(folder, name), `${folder}.${name}`];
}

/**
 * A spend is sent only once a later process could learn of it. A full disk still takes an empty file, and so does a
 * folder with a file that hangs or syncs slowly. That marks the state as sent, for good.
 */
async function mark(folder: string, entries: readonly SentEntry[]): Promise<void> {
  const make = (path: string) => writeFile(path, "", { flag: "a", mode: 0o600 });
  let anyInside = false;
  for (const [inside, beside] of entries.map(({ stateId }) => markPaths(folder, stateId))) {
    try {
      await make(inside);
      anyInside = true;
    } catch {
      await make(beside);
    }
  }
  // The slow syncs may have every turn.
  await Promise.all([anyInside && syncFolderAtOnce(folder), syncName(folder, syncFolderAtOnce)]);
}

async function isMarked(folder: string, stateId: Hash): Promise<boolean> {
  const marks = await Promise.all(markPaths(folder, stateId).map((path) => lstat(path).catch(unless("ENOENT"))));
  return marks.some(Boolean);
}

function byFile<T>(items: readonly T[], stateOf: (item: T) => Hash): Map<string, T[]> {
  const files = new Map<string, T[]>();
  for (const item of items) {
    const name = `sent-${stateOf(item).charAt(0)}`;
    if (!files.get(name)?.push(item)) files.set(name, [item]);
  }
  return files;
}

/** The wanted states' entries that were added, and not removed. */
async function remainingIn(file: FileHandle, wanted: ReadonlySet<Hash>): Promise<SentEntry[]> {
  const [added, removed] = [new Map<string, SentEntry>(), new Set<string>()];
  let tail = ""; // too short for a line, so none is read twice
  const chunks = file.createReadStream({ encoding: "latin1", highWaterMark: READ_BYTES, autoClose: false });
  for await (const chunk of chunks) {
    const text = tail + chunk;
    for (const [, sign, stateId = "", call = ""] of text.matchAll(LINE)) {
      if (!wanted.has(stateId)) continue;
      if (sign === "+") added.set(stateId + call, { stateId, call });
      else removed.add(stateId + call);
    }
    tail = text.slice(1 - LINE_BYTES);
  }
  return [...added].filter(([key]) => !removed.has(key)).map(([, entry]) => entry);
}
