"""After `operator rotate`, nodes on old copies ignore running nodes that joined since.

The nodes are copied, the shard gains two replicas, and the operator's keys are rotated. The copies are then put back.
The two new replicas never stop, and have every round. Nobody runs `resume`. There is no archive.
Right: the rival is not certified. CONTROL=1 leaves the rotation out.
"""

import os
import shutil
import time

from harness.core import CONTROL, CannotRun, certify, main, must, rival, say


def test(net):
    net.up("--archive", "none")
    certify(net, 1)
    back = net.names()
    net.stop(*back)
    os.mkdir(net.top + "/copy")
    must("cp", "-a", *[f"{net.dir}/{n}" for n in back], net.top + "/copy")
    net.start(*back)
    net.need(net.ready, 60, "the network to be ready again")
    if net.op("grow", "--shard", 0, "--replicas", 5)[0] != 0:
        raise CannotRun("grow failed")
    if not CONTROL and net.op("operator", "rotate")[0] != 0:
        raise CannotRun("rotate failed")
    net.need(net.ready, 60, "the network to be ready again")
    time.sleep(5)
    first = certify(net, 2)
    time.sleep(1)

    net.stop(*back)
    for n in back:
        shutil.rmtree(f"{net.dir}/{n}")
    must("cp", "-a", net.top + "/copy/.", net.dir)
    say("the older nodes go back to the copy. Still running:", *filter(net.alive, net.names()))
    net.start(*back)
    bug, verdict = rival(
        net, first, "one state is certified to two payloads, while two running replicas have the later rounds and call"
    )
    if bug:
        time.sleep(15)
        say("15 s later, a new spend is", net.spend(timeout=8)["o"])
        net.warnings("certifier-0")
    return bug, verdict


main(test)
