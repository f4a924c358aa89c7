"""With three certifiers down, a spent state gets no proof once each replica has restarted.

Right: the lookup says spent. CONTROL=1 leaves the restarts out.
"""

from harness.core import CONTROL, CannotRun, main, wait


def test(net):
    net.up("--gateways", 2, "--round", "500ms")
    spent = net.spend()
    if spent["o"] != "CERTIFIED":
        raise CannotRun("the spend was not certified")
    net.kill(*net.names("certifier")[:3])
    for replica in [] if CONTROL else net.names("aggregator"):
        net.stop(replica)
        net.start(replica)
    state = {"state_id": net.state_id(spent["source"]).hex()}
    proved = wait(lambda: net.call("Lookup", state, gateway=1)["o"] == "SPENT", 10)
    return not proved, f"the spent state was proved: {proved}"


main(test)
