"""If a repaired replica's new machine is lost, `status` says to replace its old one, which is healthy.

Promise: `status` gives each problem's cause and next step (docs/reference/problems.md).
Cause: it finds machines in the roster of the operator's folder, which a repair leaves out of date.
CONTROL=1 updates that folder with `machine list`.
"""

from harness.core import CONTROL, K, must
from harness.joined import THREE_MACHINES, main


def test(net):
    net.deploy("--repair-after", "10s", roles=THREE_MACHINES)
    old, spare = net.machines[0], net.add()
    replica = old.nodes("aggregator")[0]
    must(K, "machine", "stop", replica, "--dir", old.dir)
    net.need(lambda: replica in spare.nodes() and net.ready(), 90, "the repair")
    if CONTROL:
        net.listed(spare)
    spare.kill()
    advice = []

    def advised():
        problems = net.status().get("problems") or []
        advice.extend(p for p in problems if p.get("nodes") == [replica] and "replace" in p.get("next", ""))
        return advice

    net.need(advised, 20, "advice on the lost replica")
    return old.host in str(advice), f"{spare} is lost, and status says: {advice[0]['next']}"


main(test)
