import { mkdir, open, unlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Scans } from "./gate.js";

/**
 * Keeps a gate's scans as empty files in a folder, which it makes if its parent exists. The processes of one machine may
 * share it. Never restore it from a copy: the scans that were unfinished then would be admitted again.
 */
export function scansInFolder(folder: string): Scans {
  const write = (name: string) => writeFile(join(folder, name), "", { mode: 0o600 });
  return {
    async add(name) {
      await succeeds(mkdir(folder, { mode: 0o700 }), "EEXIST");
      await write(name);
      await Promise.all([sync(folder), sync(join(folder, ".."))]);
    },
    async take(name) {
      if (!(await succeeds(unlink(join(folder, name)), "ENOENT"))) return false;
      try {
        await sync(folder);
      } catch (error) {
        await write(name); // the gate stays shut, so the scan is not finished
        throw error;
      }
      return true;
    },
  };
}

/** Is false if the step fails with the given code, and throws any other failure. */
async function succeeds(step: Promise<unknown>, code: string): Promise<boolean> {
  try {
    await step;
    return true;
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === code) return false;
    throw error;
  }
}

async function sync(folder: string): Promise<void> {
  const handle = await open(folder);
  await handle.sync().finally(() => handle.close());
}
