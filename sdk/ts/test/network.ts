// A real local network for tests: `keelstone up`, with every node its own process.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import type { Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { type Client, type Hash, hashOf, type Network, OwnerKey, parseNetwork, type Spend } from "../src/index.js";

export const run = promisify(execFile);
export const repository = fileURLToPath(new URL("../../..", import.meta.url));

export class LocalNetwork {
  /** A folder for the test's own files. */
  readonly scratch: string;
  readonly dir: string;
  readonly file: string;
  network!: Network;
  readonly #binary: string;
  readonly #children: ChildProcess[] = [];
  readonly #owner = OwnerKey.generate();
  readonly #claim = createSocket("udp4").unref();

  private constructor(scratch: string) {
    // Also when a test file fails before its cleanup is set up.
    process.on("exit", () => {
      for (const child of this.#children) child.kill();
    });
    this.scratch = scratch;
    this.dir = join(scratch, "net");
    this.file = join(this.dir, "network.json");
    this.#binary = process.env.KEELSTONE_BIN ?? join(scratch, "keelstone");
  }

  /** Builds the command, unless KEELSTONE_BIN names it, and runs `init` with these flags. */
  static async init(...flags: string[]): Promise<LocalNetwork> {
    const local = new LocalNetwork(await mkdtemp(join(tmpdir(), "keelstone-ts-")));
    if (!process.env.KEELSTONE_BIN)
      await run("go", ["build", "-o", local.#binary, "./cmd/keelstone"], { cwd: repository });
    await local.command("init", "--dir", local.dir, ...flags);
    local.network = parseNetwork(await readFile(local.file));
    await local.#claimPorts();
    return local;
  }

  /** `init` passes over a hundred ports while the UDP port before them is bound. Otherwise it could take those of stopped nodes. */
  async #claimPorts(): Promise<void> {
    const port = Number(new URL(this.network.gateways[0] ?? "").port);
    // Another init holds that port for a moment while it tries these.
    await until("the ports are claimed", () =>
      once(this.#claim.bind(port - (port % 100) - 1, "127.0.0.1"), "listening").then(
        () => true,
        () => false,
      ),
    );
  }

  static async start(...flags: string[]): Promise<LocalNetwork> {
    const local = await LocalNetwork.init(...flags);
    await local.up();
    return local;
  }

  async up(): Promise<void> {
    const up = spawn(this.#binary, ["up", "--dir", this.dir], { stdio: ["ignore", "pipe", "pipe"] });
    this.#children.push(up);
    let complaints = "";
    up.stderr.on("data", (text) => (complaints += text));
    for await (const line of createInterface(up.stdout)) {
      if (line.startsWith("ready")) return void up.stdout.resume();
    }
    for (const node of await readdir(this.dir)) {
      const log = await readFile(join(this.dir, node, "log"), "utf8").catch(() => "");
      if (log) complaints += `${node}: ${log.slice(-600)}`;
    }
    throw new Error(`keelstone up ended before it was ready:\n${complaints}`);
  }

  /** Runs a command, and returns its JSON. */
  async command(...args: string[]): Promise<Record<string, unknown>> {
    return JSON.parse((await run(this.#binary, [...args, "--json"])).stdout);
  }

  async signal(node: string, signal: NodeJS.Signals | 0): Promise<void> {
    process.kill(Number(await readFile(join(this.dir, node, "pid"), "utf8")), signal);
  }

  restart(node: string): void {
    this.#children.push(spawn(this.#binary, ["node", join(this.dir, node)], { stdio: "ignore" }));
  }

  /** A spend of a state that nobody has used. */
  fresh(): Spend {
    return this.sign(hashOf(randomUUID()), hashOf("payload"));
  }

  sign(source: Hash, payload: Hash): Spend {
    return this.#owner.sign(this.network.id, source, payload);
  }

  /** Stops every node, and keeps its data. */
  async down(): Promise<void> {
    const running = this.#children.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(running.map((child) => child.kill() && once(child, "exit")));
  }

  async stop(): Promise<void> {
    await this.down();
    this.#claim.close();
    await rm(this.scratch, { recursive: true, force: true });
  }
}

/** Waits for a condition, for at most a minute. */
export async function until(what: string, holds: () => Promise<boolean>): Promise<void> {
  for (const giveUp = Date.now() + 60_000; !(await holds()); await sleep(100)) {
    if (Date.now() > giveUp) throw new Error(`gave up waiting until ${what}`);
  }
}

/** Waits for a round. An invoice alone lasts as long as `until` waits, so it is each 60 rounds that get a minute. */
export async function reaches(client: Pick<Client, "latest">, round: number): Promise<void> {
  const newest = async () => (await client.latest()).header.round;
  for (let next = await newest(); next < round; ) {
    next = Math.min(next + 60, round);
    await until(`round ${next}`, async () => (await newest()) >= next);
  }
}

/** Takes a port that is free for both TCP and UDP. */
export async function listenTwice(tcp: Server) {
  for (;;) {
    await once(tcp.listen(0, "127.0.0.1"), "listening");
    const own = (tcp.address() as { port: number }).port;
    const front = createSocket("udp4");
    try {
      await once(front.bind(own, "127.0.0.1"), "listening");
      return { front, own };
    } catch {
      front.close();
      await once(tcp.close(), "close");
    }
  }
}
