import { randomBytes } from "node:crypto";
import { unlinkSync } from "node:fs";
import { mkdir, readFile, rename } from "node:fs/promises";
import { join } from "node:path";
import { syncFolder, writeSynced } from "./files.js";
import type { Scans } from "./gate.js";

/** Ends the name of a record whose `take` has not returned. Nobody can take it again, but `secret` finds it. */
const TAKEN = ".taken";

/**
 * Keeps a gate's scans as files in a folder, which it makes if its parent exists. The processes of one machine may
 * share it.
 */
export function scansInFolder(folder: string): Required<Scans> {
  const read = (name: string) => readFile(join(folder, name)).catch(unless("ENOENT"));
  return {
    async add(name) {
      await mkdir(folder, { mode: 0o700 }).catch(unless("EEXIST"));
      await writeSynced(join(folder, name), randomBytes(16));
      await Promise.all([syncFolder(folder), syncFolder(join(folder, ".."))]);
    },
    secret: async (name) => (await read(name)) ?? read(name + TAKEN),
    // The record's last trace goes only when nothing is left that can fail or wait.
    async take(name) {
      const path = join(folder, name);
      if (!(await rename(path, path + TAKEN).then(() => true, unless("ENOENT")))) return false;
      try {
        await syncFolder(folder);
      } catch (error) {
        await rename(path + TAKEN, path); // the gate stays shut, so the scan is not finished
        throw error;
      }
      try {
        unlinkSync(path + TAKEN); // so that no other work comes between this and the verdict
      } catch {
        // If it stays, or a power cut brings it back, a rescan is doubtful.
      }
      return true;
    },
  };
}

/** Throws any failure but the one with this code. */
const unless = (code: string) => (error: NodeJS.ErrnoException) => {
  if (error.code !== code) throw error;
  return undefined;
};
