"""`node --log-level info` does not override config.json's log_level, and `--certify-delay 0` does not override
its certify_delay, since a setting's zero value stands for "not given".

CONTROL=1: the flags are --log-level debug and --certify-delay 1ms."""

import json
import subprocess
import time

from harness.commands import CONTROL, NET, PORT, K, finish, ks, procs, stop


def started_with(*flags):
    log = NET + "/aggregator-0-0/log"
    open(log, "w").close()
    procs["node"] = subprocess.Popen(
        [K, "node", NET + "/aggregator-0-0", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    time.sleep(4)
    stop("node")
    with open(log) as f:
        return next((e["settings"] for e in map(json.loads, f) if e["msg"] == "starting"), None)


def main():
    ks("init", "--dir", NET, "--base-port", PORT, "--log-level", "error", "--certify-delay", "3s", must=True)
    ignored = []
    if started_with("--log-level", "debug" if CONTROL else "info") is None:
        ignored.append("--log-level info")
    settings = started_with("--log-level", "debug", "--certify-delay", "1ms" if CONTROL else "0")
    print("the node's settings:", settings)
    if settings["certify_delay"] == "3s":
        ignored.append("--certify-delay 0")
    if ignored:
        return True, "config.json won over " + " and ".join(ignored)
    return False, "the flags won"


finish(main)
