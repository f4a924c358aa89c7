"""Spends expire, unaccepted, with every node up, and no disk stalled for seconds.

Rounds last 100 ms, and each sync of shard 1's replicas takes 200 ms more. Forty spends a second are sent for 20 s.
Right: none expires, though some may be refused. CONTROL=1 leaves the syncs as they are.
"""

from harness.core import CONTROL, main, say, tally


def test(net):
    net.up("--shards", 2, "--round", "100ms")
    net.spends(24)
    tracers = [] if CONTROL else [net.slow(net.procs[n].pid, 0.2) for n in net.names("aggregator-1-")]
    answers = net.steadily(800, 0.025, 128, 255)
    for t in tracers:
        t.terminate()
    accepted = [a for a in answers if a.get("acceptance")]
    say("all:", tally(a["o"] for a in answers), "; accepted:", tally(a["o"] for a in accepted))
    expired = sum(a["o"] == "EXPIRED" for a in answers)
    return expired > 0, f"{expired} of {len(answers)} spends expired"


main(test)
