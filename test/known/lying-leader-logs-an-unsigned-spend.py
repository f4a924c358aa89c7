"""A leader logs a spend that nobody signed, with a deadline that never comes, and is then killed. Its followers have
acknowledged the entry, no seat attests it, and no cut may leave it out. CONTROL=1 kills the leader with no lie."""

import json
import os
import sys
import time
import urllib.request

os.environ["KEELSTONE"] = os.environ["KEELSTONE_FAULTS"]
from harness.core import CONTROL, CannotRun, Net, wait  # noqa: E402

net = Net()
try:
    net.up("--shards", 1, "--gateways", 1)
    if net.spends(3) != 3:
        raise CannotRun("the shard certifies nothing at the start")
    liar = net.leader(0)
    if not CONTROL:
        address = json.load(open(f"{net.dir}/{liar}/config.json"))["admin_listen"]
        request = urllib.request.Request(f"http://{address}/faults/log.unsigned", b'{"times": 1}', method="PUT")
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5)
    time.sleep(2)
    net.kill(liar)
    goes_on = wait(lambda: net.spend(timeout=5)["o"] == "CERTIFIED", 30)
except CannotRun as e:
    print("COULD NOT RUN:", e)
    sys.exit(2)
finally:
    net.close()
print("RIGHT: the shard went on" if goes_on else "BUG: one false entry has stopped the shard, though its liar is dead")
sys.exit(0 if goes_on else 1)
