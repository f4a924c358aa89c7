"""Nodes go back to a snapshot from before a gateway was added, and that gateway is down. There is no archive.

Right: the rival is not certified. CONTROL=1 leaves the gateway running.
"""

import shutil
import time

from harness.core import CONTROL, CannotRun, Disk, certify, main, own_mounts, rival


def test(net):
    net.init("--archive", "none")
    back = net.names()
    disk = Disk(net, "disk", back)
    net.start(*back)
    net.need(net.ready, 90, "the network to be ready")
    disk.snapshot()
    shutil.copy(net.dir + "/gateway-0/roster.json", net.top)
    if net.op("gateway", "add")[0] != 0:
        raise CannotRun("gateway add failed")
    first = certify(net, 2)
    time.sleep(3)
    net.kill(*back, *([] if CONTROL else ["gateway-1"]))
    disk.roll_back()
    for n in back:
        shutil.copy(net.top + "/roster.json", f"{net.dir}/{n}")
    net.start(*back)
    return rival(net, first, "one state is certified to two payloads, while a gateway's disk has the later rounds")


own_mounts()
main(test)
