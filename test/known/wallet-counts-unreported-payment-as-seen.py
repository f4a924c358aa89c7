"""A till receives a payment of 5. The new file is renamed into place, and then the folder's sync (a) fails once, so Receive
fails and no goods are released, or (b) is slow, and the till is killed in it. The till restarts, and the customer shows the
payment again: it counts for 0, and the till keeps the 5. The wallets' code is unchanged. It needs strace.
CONTROL=1 puts the same faults in the file's sync, before the rename."""

import json
import os
import shutil
import subprocess
import time

from harness.gate import CONTROL, SRC, TOP, Net, need, run, say, spawn, tmp, until

TS = r"""
import fs from "node:fs"; import { Client, OwnerKey, parseNetwork } from "@keelstone/sdk";
import { newRecords } from "./ts/backup.js"; import { issue } from "./ts/issuer.js"; import { Wallet } from "./ts/wallet.js";
const [file, step, path] = process.argv.slice(2), client = new Client(parseNetwork(fs.readFileSync(file)));
const key = new OwnerKey(new Uint8Array(32).fill(7)), mint = { client, issuer: key.publicKey };
if (step === "issue") {
  const till = new Wallet(mint, newRecords(OwnerKey.generate()), path); await till.save();
  fs.writeFileSync(path + ".paid", JSON.stringify([await issue(new Wallet(mint, newRecords(key), path + ".cafe"), path, { owner: till.owner, amount: 5 })]));
} else {
  const till = await Wallet.open(mint, path); await till.settle(); console.log("ready"); await new Promise((r) => process.stdin.once("data", r));
  console.log(await till.receive(JSON.parse(fs.readFileSync(path + ".paid", "utf8"))).then((n) => `worth ${n}`, () => "error"), "balance", till.balance);
}
process.exit(0);
"""
GO = r"""package main
import ("bytes"; "context"; "crypto/ed25519"; "encoding/json"; "fmt"; "os"; "keelstone.example/keelstone/client"; "keelstone.example/keelstone/proof")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
func main() {
 network, step, path, ctx := must(proof.LoadNetwork(os.Args[1])), os.Args[2], os.Args[3], context.Background()
 mint := Mint{Network: network, Client: must(client.New(network, client.Options{}))}
 cafe := NewWallet(mint, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, 32)), path+".cafe"); cafe.Issuer, mint.Issuer = cafe.Owner(), cafe.Owner()
 if step == "issue" {
  _, key, _ := ed25519.GenerateKey(nil); till := NewWallet(mint, key, path); must(till.Settle(ctx))
  os.WriteFile(path+".paid", must(json.Marshal([]Voucher{must(cafe.Issue(ctx, path, Output{till.Owner(), 5}))})), 0o600); return
 }
 till := must(OpenWallet(mint, path)); must(till.Settle(ctx)); fmt.Println("ready"); fmt.Scanln()
 var paid []Voucher; json.Unmarshal(must(os.ReadFile(path+".paid")), &paid)
 if n, err := till.Receive(paid); err != nil { fmt.Println("error balance", till.Balance()) } else { fmt.Println("worth", n, "balance", till.Balance()) }
}"""


def test():
    open(tmp("main.go"), "w").write(GO)
    files = {
        f"{SRC}/cmd/app/{n}.go": f"{SRC}/examples/voucher-go/{n}.go" for n in ("backup", "issuer", "voucher", "wallet")
    }
    json.dump({"Replace": {SRC + "/cmd/app/main.go": tmp("main.go"), **files}}, open(tmp("overlay.json"), "w"))
    subprocess.run(["go", "build", "-overlay", tmp("overlay.json"), "-o", tmp("app"), "./cmd/app"], cwd=SRC, check=True)
    os.symlink(SRC + "/node_modules", tmp("node_modules"))
    shutil.copytree(SRC + "/examples/voucher-ts", tmp("ts"), ignore=shutil.ignore_patterns("node_modules"))
    open(tmp("app.mts"), "w").write(TS)
    net = Net("--replicas", 1).up()
    lost = []
    for sdk, app in (("Go", [tmp("app")]), ("TypeScript", ["node", "--import", "tsx", tmp("app.mts")])):
        for case, fault in (("a", "error=EIO"), ("b", "delay_enter=2s")):
            folder = tmp(sdk + case)
            os.mkdir(folder)
            path = folder + "/wallet"

            def step(name):
                return spawn(
                    *app, net.file, name, path, cwd=TOP, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                )

            need(step("issue").wait() == 0, "no voucher")
            p = step("receive")
            need(p.stdout.readline().strip() == "ready", "no till")
            size = os.path.getsize(path)
            spawn(
                "strace",
                "-f",
                "-q",
                "-o",
                "/dev/null",
                *([] if CONTROL else ["-P", folder]),
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                "inject=fsync,fdatasync:" + fault,
                "-p",
                p.pid,
                stderr=subprocess.DEVNULL,
            )
            time.sleep(1.5)
            p.stdin.write("\n")
            p.stdin.flush()
            if case == "b":
                CONTROL or until(lambda: os.path.getsize(path) != size, 10, 0.01)
                time.sleep(0.5)
                p.kill()
            first = p.stdout.readline().strip() or "no answer"
            p.wait()
            second = step("receive").communicate("\n", timeout=60)[0].split("\n")[1]
            say(f"{sdk} ({case}) shown: {first}; shown again after the restart: {second}")
            if "worth 5" not in first + second:
                lost.append(f"{sdk} ({case})")
    return bool(
        lost
    ), f"the till keeps a payment that it never counted: {lost}" if lost else "each payment counted once"


run(test)
