"""init --hosts --checkers puts three seats' only checkers on one machine and warns of nothing, though the loss
of that machine alone gets every spend refused. The "machines" are loopback addresses.

CONTROL=1: seven machines for the checkers, one of which is lost."""

import json
import os
import shutil
import signal
import subprocess
import time

from harness.commands import CONTROL, FILE, NET, PORT, TOP, CannotRun, K, finish, ks, procs, ready, spend, stop


def main():
    roles = ["certifier"] * 7 + ["aggregator"] * 5 + ["gateway"] * 3 + ["checker"] * (7 if CONTROL else 3)
    with open(TOP + "/hosts.txt", "w") as f:
        f.writelines(f"127.0.0.{10 + i} {role}\n" for i, role in enumerate(roles))
    r = ks(
        "init",
        "--dir",
        NET,
        "--hosts",
        TOP + "/hosts.txt",
        "--checkers",
        1,
        "--archive",
        TOP + "/archive",
        "--base-port",
        PORT,
        "--json",
        must=True,
    )
    print("init's warnings:", r.stderr.strip() or "none")
    folders = json.loads(r.stdout)["folders"]
    token = json.loads(ks("token", "add", "--dir", NET, "wallet", "--json", must=True).stdout)["token"]
    for name, folder in folders.items():
        if name.startswith("gateway"):
            shutil.copy(NET + "/operator/tokens.json", folder)
        procs[name] = subprocess.Popen([K, "node", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not ready(60) or spend(1, 1, "--token", token) != "certified":
        raise CannotRun("the network did not start")

    machine = os.path.dirname(folders["checker-0-0"])
    lost = [name for name, folder in folders.items() if os.path.dirname(folder) == machine]
    print("losing", os.path.basename(machine), "which runs", lost, flush=True)
    stop(*lost, sig=signal.SIGKILL)
    outcomes = []
    for i in range(4):
        time.sleep(5)
        r2 = ks(
            "spend",
            "--network",
            FILE,
            "--key",
            TOP + "/owner.key",
            "--source",
            "%064x" % (2 + i),
            "--payload",
            "%064x" % 2,
            "--token",
            token,
            "--timeout",
            "8s",
            "--json",
            quiet=True,
        )
        answer = json.loads(r2.stdout)
        outcomes.append(answer.get("outcome"))
        print("a new spend is", answer.get("outcome"), answer.get("reason") or "", flush=True)
    if "certified" not in outcomes and "would stop" not in r.stderr:
        return True, "the loss of one machine stopped all spends, and init gave no warning"
    return False, "the network went on, or init had warned"


finish(main)
