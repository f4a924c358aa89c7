"""After a repair has used the last spare, removing the dead machine ends the warning no_spare.

Promise: `status` reports no_spare if the next dead replica would not be replaced (docs/reference/problems.md).
Cause: the warning needs an idle machine or a step in the roster, and an operator's roster resets the steps.
CONTROL=1 does not remove the machine.
"""

import time

from harness.core import CONTROL
from harness.joined import main


def test(net):
    net.deploy("--repair-after", "5s")
    spare, dead = net.add(), net.homes("aggregator-0-1")[0]
    net.kill_and_await_repair(dead, "aggregator-0-1", spare)
    net.need(lambda: "no_spare" in net.problems(), 20, "the warning")
    if not CONTROL:
        net.do("machine", "remove", dead.host)
    time.sleep(12)
    net.need(net.ready, 20, "an answer from status")
    problems = net.problems()
    return "no_spare" not in problems, f"with no spare left, status reports {problems}"


main(test)
