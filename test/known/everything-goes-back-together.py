"""Every node and the archive go back to one snapshot, as on a single machine. Nobody runs `resume`.

Right: the rival is not certified. CONTROL=1 keeps the archive on another disk.
"""

import time

from harness.core import CONTROL, Disk, certify, main, own_mounts, rival


def test(net):
    disk = Disk(net, "disk", [])
    net.init("--archive", net.archive if CONTROL else disk.at + "/archive")
    for n in net.names():
        net.move_data(n, disk.at)
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    net.need(net.current, 90, "a current archive")
    disk.snapshot()
    time.sleep(3)
    first = certify(net, 2)
    time.sleep(3)
    net.kill(*net.names())
    disk.roll_back()
    net.start(*net.names())
    return rival(net, first, "one state is certified to two payloads")


own_mounts()
main(test)
