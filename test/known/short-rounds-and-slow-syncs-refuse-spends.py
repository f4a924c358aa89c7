"""Most of a light load is refused, with every node up, and no disk stalled for seconds.

Rounds last 100 ms, and each sync of shard 1's replicas takes 200 ms more. Forty spends a second are sent for 20 s.
Right: none is refused, and none expires. CONTROL=1 leaves the syncs as they are.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.core import CONTROL, main, say, tally


def test(net):
    net.up("--shards", 2, "--round", "100ms")
    net.spends(24)
    tracers = [] if CONTROL else [net.slow(net.procs[n].pid, 0.2) for n in net.names("aggregator-1-")]
    with ThreadPoolExecutor(800) as pool:
        calls = []
        for _ in range(800):
            calls.append(pool.submit(net.spend, net.source(128, 255)))
            time.sleep(0.025)
    for t in tracers:
        t.terminate()
    got = tally(call.result()["o"] for call in calls)
    say(got)
    refused, expired = got.get("REFUSED", 0), got.get("EXPIRED", 0)
    return refused + expired > 0, f"of {len(calls)} spends, {refused} were refused and {expired} expired"


main(test)
