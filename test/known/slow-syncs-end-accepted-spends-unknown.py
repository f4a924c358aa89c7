"""With slow syncs, accepted spends end as *unknown*: neither certified nor rejected, though their round is certified.

Each sync of shard 1's three replicas takes 1.6 s more. Every node is up. Ten spends a second are sent for 30 s, by plain calls.
Right: each call whose answer names an acceptance is CERTIFIED, or EXPIRED with a proof. CONTROL=1 makes it 0.1 s.
"""

import time

from harness.core import CONTROL, each, main, say, tally


def test(net):
    net.up("--shards", 2)
    net.spends(24)
    tracers = [net.slow(net.procs[n].pid, 0.1 if CONTROL else 1.6) for n in net.names("aggregator-1-")]
    answers = net.steadily(300, 0.1, 128, 255)
    for t in tracers:
        t.terminate()
    accepted = [a for a in answers if a.get("acceptance")]
    say("all:", tally(a["o"] for a in answers), "; accepted:", tally(a["o"] for a in accepted))
    unsettled = [a for a in accepted if not a.get("proof")]
    if not unsettled:
        return False, "each of %d accepted spends ended with a proof" % len(accepted)
    say("one was told:", unsettled[0]["failure"]["message"])
    time.sleep(5)
    return True, "%d of %d accepted spends ended with no proof; their states are now %s" % (
        len(unsettled),
        len(accepted),
        tally(each(lambda a: net.lookup(a["source"])["o"], unsettled)),
    )


main(test)
