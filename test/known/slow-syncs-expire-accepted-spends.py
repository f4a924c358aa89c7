"""With default rounds, accepted spends expire while every node is up, if a shard's syncs take about a second.

Each sync of shard 1's replicas takes 1.1 s more. Forty spends a second are sent for 60 s.
Right: each accepted spend is certified; the rest may be refused. CONTROL=1 makes it 0.1 s.
"""

import time

from harness.core import CONTROL, each, main, say, tally


def test(net):
    net.up("--shards", 2)
    net.spends(24)
    tracers = [net.slow(net.procs[n].pid, 0.1 if CONTROL else 1.1) for n in net.names("aggregator-1-")]
    answers = net.steadily(2400, 0.025, 128, 255)
    for t in tracers:
        t.terminate()
    accepted = [a for a in answers if a.get("acceptance")]
    say("all:", tally(a["o"] for a in answers), "; accepted:", tally(a["o"] for a in accepted))
    say("terms in which they were accepted:", tally(a["acceptance"]["term"] for a in accepted))
    net.need(net.ready, 30, "the shard to be well")
    time.sleep(5)
    expired = sum(
        each(lambda a: net.lookup(a["source"])["o"] == "UNSPENT", [a for a in accepted if a["o"] != "CERTIFIED"])
    )
    return expired > 0, "%d of %d accepted spends expired" % (expired, len(accepted))


main(test)
