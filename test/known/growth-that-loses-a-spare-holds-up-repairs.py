"""If one of a growth's two spares is down, the other's learner waits for ever, and a replica that then dies is not repaired.

Promise: a spare replaces a silent replica with no person (docs/tasks/spares.md).
Cause: learners join by pairs, no repair may use a machine that has a learner of the shard, and the seats do not drop an idle one.
CONTROL=1 leaves `grow` out.
"""

from harness.core import CONTROL, wait
from harness.joined import main


def test(net):
    net.deploy("--round", "500ms", "--replicas", 3)
    net.add()
    net.add().kill()
    net.op("roster", "set", "--repair-after", "5s")
    if not CONTROL:
        net.op("grow", "--shard", 0, "--replicas", 5, limit=10)
        net.need(lambda: any(n["ready"] for name, n in net.nodes().items() if "learner" in name), 60, "a ready learner")
    net.homes("aggregator-0-1")[0].kill()
    net.need(lambda: not net.nodes()["aggregator-0-1"]["ready"], 20, "the death to show")
    repaired = wait(lambda: net.nodes().get("aggregator-0-1", {}).get("ready"), 70)
    net.tell()
    return not repaired, "the dead replica was %s" % ("repaired" if repaired else "not repaired in 70 s")


main(test)
