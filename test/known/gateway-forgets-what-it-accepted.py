"""After a short pause, a gateway calls a dead shard's accepted spends not pending, and gives them no proof.

Spends are accepted, and their shard is killed. Three certifiers then stall for 3 s. Right: a lookup says pending or is
refused, and the call or a retry gets a proof. CONTROL=1 leaves out the stall.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import deadshard
from harness.core import CONTROL, main


def gets_proof(net, spend):
    for _ in range(60):
        last = deadshard.newest_round(net) > spend["deadline"] + 1
        if net.spend(spend["source"], spend["sent"], 40).get("proof"):
            return True
        if last:
            break
        time.sleep(1)
    return False


def test(net):
    net.up("--shards", 3)
    spends, _ = deadshard.strand(net, 8)
    with ThreadPoolExecutor(len(spends)) as pool:
        calls = [pool.submit(gets_proof, net, s) for s in spends]
        time.sleep(0.3)
        stalled = [] if CONTROL else net.names("certifier")[:3]
        net.send(signal.SIGSTOP, *stalled)
        time.sleep(3)
        net.send(signal.SIGCONT, *stalled)
        time.sleep(1)
        wrong = deadshard.count_not_pending(net, spends)
        unproved = sum(not call.result() for call in calls)
    return wrong or unproved, f"of {len(spends)} accepted spends, {wrong} were not pending and {unproved} got no proof"


main(test)
