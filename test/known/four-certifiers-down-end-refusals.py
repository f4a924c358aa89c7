"""With four certifiers down, new spends end *unknown*, and not *refused*, after 20 rounds.

The leader then stops vouching, as it may have been replaced behind a cut.
Right: `keelstone spend` says refused. CONTROL=1 leaves the fourth up. FOURTH=leader restarts the replicas instead.
"""

import os
import time

from harness.core import CONTROL, CannotRun, main


def test(net):
    net.up("--round", "500ms")
    certifiers = net.names("certifier")
    net.kill(*certifiers[:3])
    time.sleep(3)
    if net.pay(1, 1, "3s")[0] != "refused":
        raise CannotRun("a spend was not refused with three certifiers down")
    if os.environ.get("FOURTH") == "leader":
        for replica in net.names("aggregator"):
            net.stop(replica)
            net.start(replica)
    elif not CONTROL:
        net.stop(certifiers[3])
    time.sleep(12)
    down = sum(not net.alive(n) for n in certifiers)
    outcome = net.pay(2, 1, "3s")[0]
    return outcome != "refused", f"with {down} certifiers down, a new spend is {outcome}"


main(test)
