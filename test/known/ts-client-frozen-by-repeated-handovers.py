"""One lying gateway freezes a whole Node process for tens of seconds with each answer, whatever timeoutMs and signal
say. It answers GetHandovers with one true handover repeated up to the 4 MiB limit. The SDK
checks five signatures again for every copy, without yielding. It needs a network that has replaced one certifier.
CONTROL=1 has the same liar send the handover once."""

import json
import os
import shutil
import subprocess
import time

from harness.sdk import BASE, CONTROL, FILE, NET, TOP, CannotRun, K, keelstone, kill, network, node, run, spawn, start

LIAR = r"""
import http from "node:http"; import fs from "node:fs";
const [file, port, copies] = process.argv.slice(2), [real] = JSON.parse(fs.readFileSync(file)).gateways;
http.createServer(async (q, a) => {
  const body = Buffer.concat(await q.toArray()), list = q.url.endsWith("/GetHandovers");
  const r = await fetch(real + q.url, { method: q.method, headers: { "content-type": "application/proto" }, body: q.method === "POST" ? body : undefined });
  const bytes = Buffer.from(await r.arrayBuffer());
  a.writeHead(r.status, { "content-type": "application/proto" }).end(list ? Buffer.concat(Array(Math.min(Number(copies), Math.floor(4e6 / bytes.length))).fill(bytes)) : bytes);
}).listen(Number(port), "127.0.0.1");
"""
APP = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs";
const client = new k.Client(k.parseNetwork(fs.readFileSync(process.argv[2])), { gateways: [process.argv[3]] });
let last = Date.now(), frozenMs = 0; const tick = () => { frozenMs = Math.max(frozenMs, Date.now() - last); last = Date.now(); }; setInterval(tick, 20);
const began = Date.now(), got = await client.latest({ timeoutMs: 2000, signal: AbortSignal.timeout(2000) }).then((r) => `epoch ${r.header.epoch}`, (e) => e.name); tick();
console.log(JSON.stringify({ got, tookMs: Date.now() - began, frozenMs, cpuMs: process.cpuUsage().user / 1000 })); process.exit(0);
"""


def main():
    network("--replicas", 1)
    shutil.copy(FILE, TOP + "/app-network.json")
    key = keelstone("keygen", "--out", TOP + "/new.key")[1]["public_key"]
    for i in range(1, 7):
        keelstone("certifier", "approve", "--seat", 0, "--public-key", key, f"{NET}/certifier-{i}")
    kill("certifier-0")
    p = spawn(
        K,
        "certifier",
        "replace",
        "--dir",
        NET,
        "--seat",
        0,
        "--public-key",
        key,
        "--timeout",
        "30s",
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    for _ in range(100):
        time.sleep(0.1)
        if os.path.exists(NET + "/certifier-0/config.json") and key in open(NET + "/certifier-0/config.json").read():
            break
    time.sleep(1)
    shutil.copy(TOP + "/new.key", NET + "/certifier-0/node.key")
    start("certifier-0")
    p.wait()
    time.sleep(3)
    if keelstone("status", "--network", FILE)[1].get("epoch") != 1:
        raise CannotRun("the committee did not change")
    node("liar.mjs", LIAR, FILE, BASE + 150, 1 if CONTROL else 10000)
    time.sleep(1)
    r = json.loads(
        node(
            "app.mjs", APP, TOP + "/app-network.json", f"http://127.0.0.1:{BASE + 150}", stdout=subprocess.PIPE
        ).communicate(timeout=150)[0]
    )
    print(r)
    return (
        r["frozenMs"] > 5000,
        f"a call with a timeout of 2 s took {r['tookMs']} ms, and the event loop stood still for {r['frozenMs']} ms",
    )


run(main)
