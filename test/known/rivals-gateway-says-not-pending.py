"""While a shard is down, the gateway that took a rival spend calls the state unspent and not pending.

Spends are accepted at gateway 0, their rivals go to gateway 1, and the shard is killed.
Right: a lookup at gateway 1 says pending, or is refused. CONTROL=1 leaves the shard up.
"""

import threading
import time

from harness import deadshard
from harness.core import CONTROL, CannotRun, main


def test(net):
    net.up("--shards", 3, "--gateways", 2)
    shard = deadshard.replicas(net)
    for _ in range(4):  # a round may take the spends first
        spends = deadshard.accept(net, 8)
        if not spends:
            raise CannotRun("no spend was accepted")
        for s in spends:
            threading.Thread(target=net.spend, args=[s["source"]], kwargs={"gateway": 1}, daemon=True).start()
        time.sleep(0.06)
        if not CONTROL:
            net.kill(*shard)
            time.sleep(1.5)
        if wrong := deadshard.count_not_pending(net, spends, gateway=1):
            return True, f"{wrong} of {len(spends)} states with an accepted spend were called not pending"
        net.start(*shard)
        net.need(net.ready, 60, "the shard to return")
    return False, "no state with an accepted spend was called not pending"


main(test)
