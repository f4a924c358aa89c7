"""One wrong answer from one gateway ends WatchRounds for good if rounds then pause for 15 s, though the other gateway
is honest and the first gives no second wrong answer. Both SDKs. Three certifiers are killed for 30 s.
CONTROL=1 has the same pause, and the first gateway's one failure is a plain 503."""

import subprocess
import time

from harness.sdk import BASE, CONTROL, FILE, gobuild, keelstone, kill, network, node, ready, run, spawn, start

LIAR = r"""
import http from "node:http"; let told = false; const [port, control] = process.argv.slice(2);
http.createServer((q, a) => {
  if (told || control === "1") return void a.writeHead(503).end();
  told = true; a.writeHead(200, { "content-type": "application/connect+proto" }).end(Buffer.from([0, 0, 0, 0, 3, 0x4a, 1, 1])); // a checkpoint of one byte
}).listen(Number(port), "127.0.0.1");
"""
TS = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs";
const network = k.parseNetwork(fs.readFileSync(process.argv[2])), client = new k.Client(network, { gateways: [...network.gateways, process.argv[3]] });
try { for await (const round of client.watchRounds(Number(process.argv[4]))) { console.log("round", round.header.round); break; } } catch (e) { console.log("ended:", e.message); }
process.exit(0);
"""
GO = r"""package main
import ("context"; "fmt"; "os"; "strconv"; "keelstone.example/keelstone/client"; "keelstone.example/keelstone/proof")
func main() {
 network, err := proof.LoadNetwork(os.Args[1]); if err != nil { panic(err) }
 c, err := client.New(network, client.Options{Gateways: append(network.Gateways, os.Args[2])}); if err != nil { panic(err) }
 from, _ := strconv.ParseUint(os.Args[3], 10, 64)
 fmt.Println("ended:", c.WatchRounds(context.Background(), from, func(r proof.Checkpoint) error { fmt.Println("round", r.Round); os.Exit(0); return nil }))
}"""


def main():
    goapp = gobuild(GO)
    network("--replicas", 1)
    down = ["certifier-0", "certifier-1", "certifier-2"]
    for i in (0, 1):
        node("liar.mjs", LIAR, BASE + 150 + i, int(CONTROL))
    kill(*down)
    time.sleep(3)
    after = keelstone("status", "--network", FILE)[1]["round"] + 1
    apps = {
        "TypeScript": node("app.mjs", TS, FILE, f"http://127.0.0.1:{BASE + 150}", after, stdout=subprocess.PIPE),
        "Go": spawn(goapp, FILE, f"http://127.0.0.1:{BASE + 151}", after, stdout=subprocess.PIPE, text=True),
    }
    time.sleep(30)
    start(*down)
    ready()
    said = {sdk: p.communicate(timeout=40)[0].strip() for sdk, p in apps.items()}
    print(said)
    ended = [sdk for sdk, text in said.items() if text.startswith("ended")]
    return bool(
        ended
    ), f"one gateway's one wrong answer ended the watch in: {ended}" if ended else "both watches rode out the pause"


run(main)
