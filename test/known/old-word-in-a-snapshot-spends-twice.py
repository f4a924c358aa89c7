"""A true `resume --last-state` stays on the disks, and a snapshot brings it back on a later day, when it is untrue.

After a full stop gateway-1 is away. The operator stops the waiting nodes, gives the word, which is true, takes a snapshot and
starts them. gateway-1 returns, and remembers the later rounds. The others then go back to the snapshot, and gateway-1 is late.
Nobody runs `resume` now. Right: they wait for it. CONTROL=1 takes the snapshot just before the word.
"""

import os
import time

from harness.core import CONTROL, Disk, K, certify, main, must, own_mounts, rival


def test(net):
    net.init("--archive", "none", "--gateways", 2)
    back = [n for n in net.names() if n != "gateway-1"]
    waiting = net.names("certifier") + net.names("aggregator")
    disk = Disk(net, "disk", back)
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    certify(net, 1)
    net.stop(*net.names())

    net.start(*back)
    net.need(lambda: all(os.path.exists(net.data(n) + "/held") for n in waiting), 60, "the nodes to wait")
    time.sleep(3)
    net.stop(*back)
    if CONTROL:
        disk.snapshot()
    must(K, "resume", "--last-state", *[f"{net.dir}/{n}" for n in waiting])
    if not CONTROL:
        disk.snapshot()
    net.start(*back)
    net.need(net.ready, 90, "the network to go on")
    net.start("gateway-1")
    net.need(net.ready, 90, "gateway-1 to be back")
    first = certify(net, 2)
    time.sleep(3)

    net.stop(*net.names())
    disk.roll_back()
    net.start(*back)
    return rival(net, first, "one state is certified to two payloads, while a listed gateway has the later rounds")


own_mounts()
main(test)
