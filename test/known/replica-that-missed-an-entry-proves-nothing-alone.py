"""A replica that alone survives, and has missed its shard's last entry, proves none of the spent states that it has.

Right: the lookup says spent. CONTROL=1 leaves that entry out.
"""

from harness.core import CONTROL, CannotRun, main, wait


def test(net):
    net.up("--shards", 3, "--gateways", 2, "--round", "500ms")
    replicas, spent = net.names("aggregator-2-"), net.spend(net.source(224, 255))
    if spent["o"] != "CERTIFIED":
        raise CannotRun("the spend was not certified")
    applied = net.status()["round"] + 3
    net.need(lambda: net.status()["round"] >= applied, 30, "every replica to have the spend")
    nodes = net.nodes()
    survivor, *others = sorted(replicas, key=lambda n: bool(nodes[n].get("leader")))
    net.kill(survivor)
    if not CONTROL and net.spends(1, 224, 255) != 1:
        raise CannotRun("the last spend was not certified")
    net.kill(*others)
    net.start(survivor)
    state = {"state_id": net.state_id(spent["source"]).hex()}
    proved = wait(lambda: net.call("Lookup", state, gateway=1)["o"] == "SPENT", 15)
    return not proved, f"the spent state was proved: {proved}"


main(test)
