"""A mirror loses sight of the archive (here its link to the folder is removed, as a share that goes away). A state is then
certified. The mirror, which serves the API, still says *unspent*, denies that the round is certified, and passes /health:
the three things that a gateway that has lost touch no longer does. CONTROL=1 leaves the archive in sight."""

import http.client
import os
import subprocess
import time

from harness.clients import BASE, CONTROL, K, Net, Spend, call, need, run, say, spawn, tmp, until


def test():
    net = Net("--replicas", 1, "--archive", tmp("archive")).up()
    os.symlink(tmp("archive"), tmp("share"))
    port = BASE + 150
    url = net.url(150)
    spawn(
        K,
        "mirror",
        "--network",
        net.file,
        "--archive",
        tmp("share"),
        "--dir",
        tmp("copy"),
        "--listen",
        f"127.0.0.1:{port}",
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    first = Spend()
    need(net.spend(first)[0] == 0, "no spend")
    need(
        until(lambda: net.lookup(first, "--gateway", url, "--timeout", "2s").get("outcome") == "spent", 60),
        "the mirror never caught up",
    )
    if not CONTROL:
        os.remove(tmp("share"))
    spend = Spend()
    code, made = net.spend(spend)
    need(code == 0, made)
    time.sleep(18)
    found = net.lookup(spend, "--gateway", url, "--timeout", "3s")
    asked = call("GetRound", {"round": made["round"]}, port=port)
    c = http.client.HTTPConnection("127.0.0.1", port)
    c.request("GET", "/health")
    say(
        "certified in round",
        made["round"],
        "| 18 s later:",
        found.get("outcome", found),
        "as of",
        found.get("as_of_round"),
        "| GetRound:",
        asked["http"],
        asked.get("message"),
        "| /health",
        c.getresponse().status,
    )
    return found.get("outcome") == "unspent", f"the mirror said {found.get('outcome')}"


run(test)
