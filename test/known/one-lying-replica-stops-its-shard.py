"""One replica of three signs a mark or a cut that its log does not bear out, and is then killed. Its shard must go on.

Each lie gets a network of two shards. Spends are accepted while the replica lies, and more are sent once it is dead.
LIES picks some of them, as in LIES=log.false-mark:follower:0. CONTROL=1 kills the replica and leaves the lie out.
"""

import json
import os
import sys
import time
import urllib.request

os.environ["KEELSTONE"] = os.environ["KEELSTONE_FAULTS"]
from harness.core import CONTROL, CannotRun, Net, say, tally, wait  # noqa: E402

LIES = os.environ.get(
    "LIES",
    "log.false-mark:follower:1 log.false-mark:follower:0 replica.false-cut:follower:1 replica.false-cut:follower:0"
    " log.false-mark:leader:1 slice.far-cut:leader:1 slice.skip:leader:1 slice.skip:leader:0",
).split()


def faults(net, name, path="", body=None):
    address = json.load(open(f"{net.dir}/{name}/config.json"))["admin_listen"]
    request = urllib.request.Request(f"http://{address}/faults{path}", body, method="PUT" if body else "GET")
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5).read()


def play(net, control, role, shard):
    net.up("--shards", 2, "--gateways", 1)
    span = (128 * shard, 128 * shard + 127)
    if net.spends(3, *span) != 3:
        raise CannotRun("the shard certifies nothing at the start")
    leader = net.leader(shard)
    liar = leader if role == "leader" else next(n for n in net.names(f"aggregator-{shard}-") if n != leader)
    accepted = [net.spend(net.source(*span), return_accepted=True)]
    if not CONTROL:
        faults(net, liar, "/" + control, b'{"times": 1}' if control == "log.false-mark" else b"{}")
    for _ in range(6):
        accepted.append(net.spend(net.source(*span), timeout=1, return_accepted=True))
        time.sleep(0.5)
    if not CONTROL and not json.loads(faults(net, liar))[control]["fired"]:
        raise CannotRun("the lie was never told")
    net.kill(liar)
    accepted = [a for a in accepted if a["o"] in ("ACCEPTED", "CERTIFIED")]
    goes_on = wait(lambda: net.spend(net.source(*span), timeout=5)["o"] == "CERTIFIED", 30)
    found = tally(net.call("Lookup", {"state_id": net.state_id(a["source"]).hex()}, 3)["o"] for a in accepted)
    say(control, "at", liar, "| the shard goes on:", goes_on, "| its accepted spends:", found)
    return goes_on and set(found) == {"SPENT"}


broken = []
for lie in LIES:
    control, role, shard = lie.split(":")
    net = Net()
    try:
        if not play(net, control, role, int(shard)):
            broken.append(lie)
    except CannotRun as e:
        print("COULD NOT RUN:", e)
        sys.exit(2)
    finally:
        net.close()
print(f"BUG: one liar stopped its shard or lost accepted spends: {broken}" if broken else "RIGHT: every shard went on")
sys.exit(1 if broken else 0)
