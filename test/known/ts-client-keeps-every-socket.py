"""The TypeScript client under Node keeps every TCP socket that it has ever opened, or tried to, until close().
A ticket server with one Client, one stream and a 128 MiB heap sends 40 spends a second. Its gateways are killed.
Each redial is kept for good, so it keeps the memory after the gateways are back, or dies of it.
CONTROL=1 leaves the gateways up."""

import json
import subprocess
import time

from harness.sdk import CONTROL, FILE, TOP, CannotRun, kill, network, node, ready, run, start

APP = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs"; import { randomBytes } from "node:crypto";
const network = k.parseNetwork(fs.readFileSync(process.argv[2]));
const client = new k.Client(network), stream = client.stream(), key = k.OwnerKey.generate(), hash = () => randomBytes(32).toString("hex");
const seen = {}; let open = 0;
const timer = setInterval(() => { open++; stream.spend(key.sign(network.id, hash(), hash())).then((r) => r.outcome, (e) => e.name).then((o) => { open--; seen[o] = (seen[o] ?? 0) + 1; }); }, 25);
for await (const line of (await import("node:readline")).createInterface({ input: process.stdin })) {
  if (line === "last") { clearInterval(timer); while (open) await new Promise((r) => setTimeout(r, 100)); await new Promise((r) => setTimeout(r, 1000)); }
  gc(); gc(); console.log(JSON.stringify({ heapMiB: Math.round(process.memoryUsage().heapUsed / 2 ** 20), open, seen }));
}
client.close();
"""


def main():
    network("--gateways", 2, "--replicas", 1)
    app = node(
        "app.mjs",
        APP,
        FILE,
        flags=["--expose-gc", "--max-old-space-size=128"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=open(TOP + "/err", "w"),
    )

    def ask(word, when):
        try:
            app.stdin.write(word + "\n")
            app.stdin.flush()
        except OSError:
            return None
        line = app.stdout.readline()
        print(when, line.strip(), flush=True)
        return json.loads(line) if line else None

    time.sleep(6)
    first = ask("heap", "before:")
    if not first or not first["seen"].get("certified"):
        raise CannotRun(open(TOP + "/err").read())
    if not CONTROL:
        kill("gateway-0", "gateway-1")
    began = time.time()
    alive = True
    while alive and time.time() < began + 90:
        time.sleep(10)
        alive = ask("heap", f"{time.time() - began:3.0f} s:")
    if alive:
        if not CONTROL:
            start("gateway-0", "gateway-1")
            ready()
        last = ask("last", "with the gateways up and nothing pending:")
    if not alive or not last:
        app.wait()
        if "heap" not in open(TOP + "/err").read():
            raise CannotRun(open(TOP + "/err").read())
        return True, f"the app ran out of memory {time.time() - began:.0f} s into the outage (exit {app.returncode})"
    kept = last["heapMiB"] - first["heapMiB"]
    return kept > 15, f"the client kept {kept} MiB more than before"


run(main)
