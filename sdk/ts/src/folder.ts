import { unlinkSync } from "node:fs";
import { mkdir, rename, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { syncFolder, unless } from "./files.js";
import type { Scans } from "./gate.js";

/** Ends the name of a record whose `take` has not returned. Nobody can take it again, but `has` finds it. */
const TAKEN = ".taken";

/**
 * Keeps a gate's scans as empty files in a folder, which it makes if its parent exists. The processes of one machine may
 * share it.
 */
export function scansInFolder(folder: string): Required<Scans> {
  const find = (name: string) => stat(join(folder, name)).catch(unless("ENOENT"));
  return {
    async add(name) {
      const made = await mkdir(folder, { mode: 0o700 }).then(() => true, unless("EEXIST"));
      await writeFile(join(folder, name), "", { mode: 0o600 });
      // Another gate may have made the folder just now. But one in a parent that gates cannot read was made for them.
      const parent = syncFolder(join(folder, ".."));
      await Promise.all([syncFolder(folder), made ? parent : parent.catch(unless("EACCES", "EPERM"))]);
    },
    // A take that fails puts the name back.
    has: async (name) => Boolean((await find(name)) ?? (await find(name + TAKEN)) ?? (await find(name))),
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
        // If it stays, or a power cut comes before the next sync, a rescan is doubtful.
      }
      syncFolder(folder).catch(() => {});
      return true;
    },
  };
}
