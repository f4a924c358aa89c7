"""While only some certifiers have the operator's new key, a dead replica is not repaired, and `status` does not say so.

Promise: a spare replaces a silent replica, or `status` reports repair_blocked (docs/tasks/spares.md). Either passes.
Cause: a certifier with the new key agrees to no roster, not even a repair's, and its report does not allow for that.
CONTROL=1 gives no certifier the new key.
"""

import shutil
import time

from harness.core import CONTROL, wait
from harness.joined import main


def test(net):
    net.deploy("--repair-after", "5s")
    net.add()
    net.file = shutil.copy(net.file, net.top)  # the gateway still has the old authority's certificate
    net.begin_rotation()
    if not CONTROL:
        net.hand_over_key(net.homes("certifier")[:3])
    time.sleep(3)
    net.homes("aggregator-0-1")[0].kill()
    net.need(lambda: net.nodes().get("aggregator-0-1", {}).get("ready") is False, 20, "the death to show")
    if wait(lambda: net.nodes().get("aggregator-0-1", {}).get("ready"), 45, 1):
        return False, "the dead replica was repaired"
    net.tell()
    problems = net.problems()
    return "repair_blocked" not in problems, f"there was no repair in 45 s, and status reports {problems}"


main(test)
