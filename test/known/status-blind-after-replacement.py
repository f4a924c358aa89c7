"""Once a certifier has ever been replaced, `keelstone status` cannot show what nodes wait for after a full stop.

A seat is replaced as the manual says. Later every node is killed, and all are started again but three certifiers.
The manual sends the operator to `keelstone status`. CONTROL=1 leaves the replacement out.
"""

import json
import shutil
import time

from harness.committee import (
    CONTROL,
    CannotRun,
    all_ready,
    begin,
    call,
    cli,
    finish,
    kill,
    names,
    net,
    procs,
    say,
    start,
    status,
    top,
    until,
)


def replace(seat):
    name = f"certifier-{seat}"
    key = top + "/new.key"
    public = json.loads(cli("keygen", "--out", key, "--json")[1])["public_key"]
    for other in names("certifier"):
        if other != name and cli("certifier", "approve", "--seat", seat, "--public-key", public, f"{net}/{other}")[0]:
            raise CannotRun("approve")
    command = ["certifier", "replace", "--dir", net, "--seat", seat, "--public-key", public, "--timeout", "60s"]
    if cli(*command)[0]:
        raise CannotRun("replace")
    procs[name].wait()
    shutil.copy(key, f"{net}/{name}/node.key")
    start(name)
    if not until(lambda: status().get("epoch") == 1, 60) or cli(*command)[0]:
        raise CannotRun("no handover")


def main():
    begin()
    if not CONTROL:
        replace(3)
    if not until(all_ready, 30):
        raise CannotRun("not ready")
    time.sleep(3)
    s = status()
    say("running: round", s["round"], "epoch", s["epoch"])
    kill(*names())
    start(*[n for n in names() if n not in ("certifier-0", "certifier-1", "certifier-2")])
    time.sleep(6)
    said = [n for n in call("Status", {}).get("nodes", []) if "waits for five certifiers" in n.get("detail", "")]
    if not said:
        raise CannotRun("the gateway does not know what the nodes wait for")
    say("the gateway is up, and its raw Status call has the reasons of", len(said), "nodes")
    rc, out, err = cli("status", "--network", net + "/network.json")
    say("keelstone status exits with", rc, "and prints:\n" + (out + err)[:600])
    if "waits for five certifiers" in out:
        return 0, "RIGHT: status shows what the nodes wait for"
    return 1, "BUG: status says that no gateway answers, and shows no node"


finish(main)
