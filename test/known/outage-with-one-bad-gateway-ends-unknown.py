"""Three certifiers are down. New spends, each sent once, with default options, must be *refused*. One gateway of two is also
cut off from the nodes (link.in and link.out, so -tags faults), as when a site with three seats and a gateway is lost.
HOW lists what befalls that gateway, in turn: well, cut, stop, kill. CONTROL=1 is HOW=well. The clients are built from SRC."""

import collections
import http.client
import os
import signal
import subprocess
import time

from harness import clients
from harness.clients import CONTROL, Net, Spend, call, gobuild, need, node, own_network_namespace, run, say, spawn

clients.K = os.environ["KEELSTONE_FAULTS"]
own_network_namespace()
GO = r"""package main
import ("context"; "crypto/ed25519"; "crypto/rand"; "fmt"; "os"; "sync"; "time"; "keelstone.example/keelstone/client"; "keelstone.example/keelstone/proof")
func main() {
 network, err := proof.LoadNetwork(os.Args[1]); if err != nil { panic(err) }
 _, key, _ := ed25519.GenerateKey(nil); var mu sync.Mutex; var wg sync.WaitGroup
 note := func(mode string, r client.Result) { mu.Lock(); fmt.Printf("go-%s %v|%s\n", mode, r.Outcome, r.Reason); mu.Unlock(); wg.Done() }
 mk := func() proof.SignedSpend { var a, b proof.Hash; rand.Read(a[:]); rand.Read(b[:]); s, _ := proof.Sign(network.ID, key, a, b, 0); return s }
 for _, mode := range []string{"default", "ctx6s", "stream"} {
  c, err := client.New(network, client.Options{}); if err != nil { panic(err) }
  var st *client.Stream
  if mode == "stream" { st, err = c.OpenStream(context.Background(), client.StreamOptions{OnResult: func(r *client.Result) { note(mode, *r) }}); if err != nil { panic(err) } }
  for i := range 20 { wg.Add(1); go func() {
   time.Sleep(time.Duration(i) * 70 * time.Millisecond); ctx := context.Background(); s := mk()
   if mode == "ctx6s" { var cancel func(); ctx, cancel = context.WithTimeout(ctx, 6*time.Second); defer cancel() }
   if st != nil { if err := st.SpendSigned(uint64(i), &s); err != nil { panic(err) }; return }
   r, _ := c.SpendSigned(ctx, s); note(mode, r) }() }
 }
 wg.Wait()
}"""
TS = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs"; import { randomBytes as rb } from "node:crypto";
const network = k.parseNetwork(fs.readFileSync(process.argv[2])), key = new k.OwnerKey(rb(32)), all = [];
for (const mode of ["default", "https", "signal6s", "stream"]) {
  const c = new k.Client(network, mode === "https" ? { calls: "https" } : {}), via = mode === "stream" ? c.stream() : c;
  for (let i = 0; i < 20; i++) all.push((async () => {
    await new Promise((f) => setTimeout(f, i * 70)); const s = await key.sign(network.id, rb(32).toString("hex"), rb(32).toString("hex"));
    const r = await via.spend(s, mode === "signal6s" ? { signal: AbortSignal.timeout(6000) } : undefined).catch((e) => ({ outcome: "threw", reason: String(e) }));
    console.log(`ts-${mode} ${r.outcome}|${r.reason}`); })());
}
await Promise.all(all); process.exit(0);
"""


def test():
    program = gobuild(GO)
    net = Net("--gateways", 2).up()
    net.kill(*net.names("certifier")[:3])
    bad = "gateway-1"
    unknown = total = 0

    def fault(method):
        for what in "link.in", "link.out":
            c = http.client.HTTPConnection(net.config(bad)["admin_listen"])
            c.request(method, "/faults/" + what, "{}")
            need(c.getresponse().status < 300, "no fault controls")

    for how in ["well"] if CONTROL else os.environ.get("HOW", "cut").split(","):
        {
            "well": lambda: 0,
            "cut": lambda: fault("PUT"),
            "stop": lambda: net.signal(signal.SIGSTOP, bad),
            "kill": lambda: net.kill(bad),
        }[how]()
        time.sleep(6)
        need(
            call("Spend", Spend().json(net)).get("failure", {}).get("not_logged"),
            "the sound gateway does not say not_logged",
        )
        apps = [spawn(program, net.file, text=True, stdout=subprocess.PIPE), node("app.mjs", TS, net.file)]
        lines = [line.split("|") for app in apps for line in app.communicate(timeout=60)[0].splitlines()]
        need(len(lines) == 140, lines)
        say(how, dict(sorted(collections.Counter(line[0] for line in lines).items())))
        for why, n in collections.Counter(line[1] for line in lines if not line[0].endswith("refused")).items():
            say("    ", n, why)
        counted = [line for line in lines if "signal" not in line[0]]
        total += len(counted)
        unknown += sum(line[0].endswith("unknown") for line in counted)
    return unknown > total / 10, f"{unknown} of {total} new spends ended unknown, not refused"


run(test)
