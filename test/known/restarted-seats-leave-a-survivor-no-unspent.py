"""A replica that alone survives, and missed an entry, gives no *unspent* again once three certifiers restart.

A follower is killed, a spend is accepted, the other replicas are killed, and the follower returns. After the deadline,
three certifiers restart one at a time. Right: lookups still say *unspent*. CONTROL=1 leaves out those restarts.
"""

from harness import deadshard
from harness.core import CONTROL, CannotRun, each, main, tally


def look(net):
    return tally(each(lambda _: deadshard.lookup(net, deadshard.new_source(net))["o"], range(5)))


def test(net):
    net.up("--shards", 3)
    [missed], survivor = deadshard.strand(net, 1, follower_first=True)
    deadshard.pass_rounds(net, 1)
    net.start(survivor)
    deadshard.reach(net, missed["deadline"] + 1)
    if "UNSPENT" not in look(net):
        raise CannotRun("the survivor gave no unspent even before the restarts")
    for seat in [] if CONTROL else net.names("certifier")[:3]:
        net.stop(seat)
        net.start(seat)
        net.need(lambda seat=seat: net.metric(seat, "keelstone_node_ready"), 60, seat)
    deadshard.pass_rounds(net, 14)
    got = look(net)
    return "UNSPENT" not in got, f"15 rounds after the last deadline, lookups gave {got}"


main(test)
