"""Once a certifier has been replaced, `status` cannot be used on a stopped network whose gateway has no stored
round, as after a restore of the backup that was taken while it ran. The gateway answers, but status throws the
answer away as stale, asks "is the network running?", and so cannot show what the restored nodes wait for.

CONTROL=1: no certifier was ever replaced."""

import json
import shutil
import time

from harness.commands import (
    CONTROL,
    FILE,
    NET,
    PORT,
    TOP,
    CannotRun,
    finish,
    ks,
    names,
    procs,
    ready,
    spend,
    start,
    start_all,
    stop,
)


def main():
    ks("init", "--dir", NET, "--base-port", PORT, must=True)
    start_all()
    if not CONTROL:
        key = json.loads(ks("keygen", "--out", TOP + "/new.key", "--json", must=True).stdout)["public_key"]
        ks(
            "certifier",
            "approve",
            "--seat",
            3,
            "--public-key",
            key,
            *[f"{NET}/{n}" for n in names("certifier") if n != "certifier-3"],
            must=True,
        )
        ks("certifier", "replace", "--dir", NET, "--seat", 3, "--public-key", key, must=True)
        stop("certifier-3")
        shutil.copy(TOP + "/new.key", NET + "/certifier-3/node.key")
        start("certifier-3")
        ks("certifier", "replace", "--dir", NET, "--seat", 3, "--public-key", key, must=True)
        if not ready(40) or spend(1, 1) != "certified":
            raise CannotRun("the replacement did not finish")
    ks("backup", NET + "/gateway-0", "--with-keys", "--out", TOP + "/gateway-0.backup", must=True)  # "once"
    stop(*list(procs))
    for n in names():
        if n != "gateway-0":
            ks("backup", f"{NET}/{n}", "--out", f"{TOP}/{n}.backup", must=True)
        ks("restore", f"{NET}/{n}", "--from", f"{TOP}/{n}.backup", "--replace", must=True)
    start(*names())
    time.sleep(10)
    if any(p.poll() is not None for p in procs.values()):
        raise CannotRun("a node did not start")
    r = ks("status", "--network", FILE, "--timeout", "10s")
    if "restored or wiped" in r.text:
        return False, "status says what the nodes wait for"
    return True, "all 11 nodes run and wait for resume --last-state, and status shows none of them"


finish(main)
