"""A wallet stores the proof of its spend, made with all seven certifiers up. One certifier that signed it is
replaced, in the documented way. With the new network.json the proof no longer verifies offline, in `keelstone verify`
(exit 7) or the TypeScript SDK.
CONTROL=1 replaces a certifier that did not sign, or none if all did."""

import json

from harness.clients import CONTROL, CannotRun, Net, Spend, cli, must, need, node, run, say, tmp

APP = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs";
const [file, proof] = process.argv.slice(2);
try { k.verifyProofFile(new k.Verifier(k.parseNetwork(fs.readFileSync(file))), fs.readFileSync(proof)); console.log("verifies"); } catch (e) { console.log(e.name); }
"""


def signers(checkpoint):
    """The certificate ends a checkpoint: a count, and a seat and a signature for each vote."""
    for count in (7, 6, 5):
        seats = list(checkpoint[-65 * count :: 65])
        if checkpoint[-65 * count - 1] == count and seats == sorted(set(seats)) and seats[-1] < 7:
            return seats
    raise CannotRun("the checkpoint's votes cannot be read")


def test():
    net = Net("--replicas", 1).up()
    proof = tmp("proof.json")
    need(net.spend(Spend(), "--out", proof)[0] == 0, "the spend was not certified")
    signed = signers(bytes.fromhex(json.load(open(proof))["checkpoint"]))
    say("the proof has the votes of seats", signed)
    must("verify", "--network", net.file, proof)
    for seat in ([s for s in range(7) if s not in signed] if CONTROL else signed)[:1]:
        net.replace(seat)
        say("replaced seat", seat)
    net.kill(*list(net.p))
    code, out = cli("verify", "--network", net.file, proof)
    say("verify:", out.get("error") or out["outcome"])
    sdk = node("app.mjs", APP, net.file, proof).communicate(timeout=60)[0].strip()
    return (
        code != 0 or sdk != "verifies",
        f"after one replacement, keelstone verify exits with {code}, and the TypeScript SDK says: {sdk}",
    )


run(test)
