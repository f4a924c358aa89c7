"""If the spare that `replace --machine` picked dies during its copy, the other spares stay idle.

Promise: the seats drop a silent learner, and try another spare (docs/design/repair.md).
Cause: the command ties the dead replica to the machine that it picked, and that binds repairs too (roster.CheckSpare).
CONTROL=1 runs no command, and leaves the repair to the seats.
"""

from harness.core import CONTROL, wait
from harness.joined import main


def test(net):
    net.deploy("--repair-after", "8s")
    for _ in range(3):
        net.add()
    dead = net.homes("aggregator-0-1")[0]
    dead.kill()
    if not CONTROL:
        net.begin("replace", "--machine", dead.host)
    net.need(lambda: net.homes("learner"), 40, "a learner", every=0.02)
    net.homes("learner")[0].kill()
    repaired = wait(lambda: net.nodes().get("aggregator-0-1", {}).get("ready"), 60, 1)
    net.tell()
    return not repaired, "beside two idle spares, the replica was " + (
        "repaired" if repaired else "not repaired in 60 s"
    )


main(test)
