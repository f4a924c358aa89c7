"""A node that runs well on 87f357c with one unreadable block never starts after the upgrade.

The network runs on the release before ($KEELSTONE_RELEASED), and stops. One 4 KiB block of a certifier's ballot, and one of a replica's manifest, cannot be
read from then on. Each is one copy of four. Right: the new program starts on that data, and becomes ready.
CONTROL=1 leaves the bad blocks out. CONTROL=old keeps them, and starts the old program again. CONTROL=owned keeps them, on data that the new program made.
"""

import fcntl
import os
import struct
import time

from harness import core
from harness.core import CONTROL, Drive, K, main, own_mounts, say

OLD, MODE = os.environ["KEELSTONE_RELEASED"], os.environ.get("CONTROL")


def test(net):
    core.K = K if MODE == "owned" else OLD
    net.init()
    drive, victims = (
        Drive(net),
        {"certifier-0": "ballot", "certifier-1": "fence", "aggregator-0-1": "leaves/leaves.manifest"},
    )
    for n in victims:
        net.move_data(n, drive.data)
    net.start(*net.names())
    net.need(net.ready, 120, "the network to be ready")
    net.spends(24)
    net.stop(*net.names())
    drive.reboot()
    for n, file in {} if CONTROL else victims.items():
        with open(f"{net.data(n)}/{file}", "rb") as f:
            drive.failing[struct.unpack("i", fcntl.ioctl(f, 1, struct.pack("i", 0)))[0]] = 1  # FIBMAP
    core.K = OLD if MODE == "old" else K
    for _ in range(3):
        net.start(*net.names())
        time.sleep(6)
        dead = [n for n in victims if not net.alive(n)]
        say("have exited:", dead)
        if not dead:
            break
    for n in dead:
        print("         |", open(f"{net.top}/{n}.err").read().strip().splitlines()[-1].replace(net.top, "")[:400])
    if not dead:
        net.need(net.ready, 60, "the network to be ready")
    return bool(dead), "with one bad block each, these never start: %s" % dead if dead else "every node starts"


own_mounts()
main(test)
