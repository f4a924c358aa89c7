"""A dead shard's accepted spends get no proof if one replica returns that is behind, though the seats could give it.

A follower is killed, spends are accepted, the other replicas are killed, and the follower returns.
Right: a lookup or a retry proves each outcome. CONTROL=1 leaves the whole shard dead.
"""

import time

from harness import deadshard
from harness.core import CONTROL, CannotRun, each, main


def gets_proof(net, spend):
    for _ in range(60):
        last = deadshard.newest_round(net) > spend["deadline"]
        a = deadshard.lookup(net, spend["source"])
        if a["o"] == "SPENT" or (a["o"] == "UNSPENT" and int(a["as_of_round"]) >= spend["deadline"]):
            return True
        if last:
            break
        time.sleep(0.5)
    return bool(net.spend(spend["source"], spend["sent"], 40).get("proof"))


def test(net):
    net.up("--shards", 3)
    leader, late, other = deadshard.replicas(net)
    net.kill(late)
    if net.spend(deadshard.new_source(net))["o"] != "CERTIFIED":
        raise CannotRun("a first spend was not certified")
    spends = deadshard.accept(net, 8)
    net.kill(leader, other)
    if not spends:
        raise CannotRun("no spend was accepted")
    if not CONTROL:
        net.start(late)
    time.sleep(3)
    unproved = each(lambda s: gets_proof(net, s), spends).count(False)
    return unproved > 0, f"{unproved} of {len(spends)} accepted spends got no proof from the gateway that took them"


main(test)
