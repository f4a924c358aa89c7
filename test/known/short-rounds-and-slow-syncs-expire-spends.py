"""Accepted spends expire with every node up, and no disk stalled for seconds.

Rounds last 100 ms, and each sync of shard 1's replicas takes 200 ms more. Forty spends a second are sent for 20 s.
Right: each accepted spend is certified; the rest may be refused. CONTROL=1 leaves the syncs as they are.
"""

import time

from harness.core import CONTROL, each, main, say, tally


def test(net):
    net.up("--shards", 2, "--round", "100ms")
    net.spends(24)
    tracers = [] if CONTROL else [net.slow(net.procs[n].pid, 0.2) for n in net.names("aggregator-1-")]
    answers = net.steadily(800, 0.025, 128, 255)
    for t in tracers:
        t.terminate()
    accepted = [a for a in answers if a.get("acceptance")]
    say("all:", tally(a["o"] for a in answers), "; accepted:", tally(a["o"] for a in accepted))
    time.sleep(5)
    expired = sum(
        each(lambda a: net.lookup(a["source"])["o"] == "UNSPENT", [a for a in accepted if a["o"] != "CERTIFIED"])
    )
    return expired > 0, "%d of %d accepted spends expired" % (expired, len(accepted))


main(test)
