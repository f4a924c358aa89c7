"""One machine is suspended (stopped by a signal, and unreachable) during `operator rotate`. The holder of the former key has `archive set` running when it returns. The replica must not
take that roster and write the tree to the thief's place. CONTROL=1: the former key is used only 10 s after it has returned."""

import glob
import json
import os
import signal
import threading
import time

from harness.machines import (
    CONTROL,
    NET,
    NODES,
    TOP,
    Cannot,
    bench,
    brief,
    change,
    hand_out,
    init,
    report,
    run,
    running,
    say,
    sh,
    steal,
    until,
)


def main():
    init("--archive", TOP + "/archive", "--sequencer-replicas", 3)
    thief = steal()
    replica = running("aggregator-0-0")[0]
    host = replica.split("/")[-2]
    away = [d for d in NODES if f"/{host}/" in d]
    sh(
        f"nft 'add table inet cut; add chain inet cut in {{ type filter hook input priority 0; }}; add rule inet cut in ip daddr {host} drop'"
    )
    for d in away:
        NODES[d].send_signal(signal.SIGSTOP)
    if change("operator", "rotate", each=lambda: hand_out(away)).returncode:
        raise Cannot("rotate")
    sh("nft delete table inet cut")
    wake = threading.Timer(0 if CONTROL else 1.5, lambda: [NODES[d].send_signal(signal.SIGCONT) for d in away])
    wake.start()
    if CONTROL:
        time.sleep(10)
    change("archive", "set", "--archive", TOP + "/loot", **thief, shipping=False, secs=12)
    if "/loot" not in open(replica + "/roster.json").read():
        return 0, "OK: the former key moved nothing"
    b = bench(50, 30)
    until(None, lambda: len(glob.glob(TOP + "/loot/bases/*")) == 256, 40)
    report(b)
    say(brief())
    say("versions:", [json.load(open(d + "/roster.json"))["roster"]["version"] for d in (replica, NET + "/operator")])
    got = {k: sum(len(f) for _, _, f in os.walk(f"{TOP}/loot/{k}")) for k in ("bases", "leaves", "spends")}
    return (
        (1, f"BUG: the replica obeys the former key and writes to the thief's place ({got})")
        if any(got.values())
        else (0, "OK: the thief got nothing")
    )


run(main)
