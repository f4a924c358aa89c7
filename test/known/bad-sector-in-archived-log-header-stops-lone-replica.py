"""One lasting bad block, on a log entry that the tree and the archive both have, keeps a lone replica down for good.

A shard of one replica, with a current archive, stops cleanly. The header of its log's first entry (a term's first) then cannot be read.
Right: it serves, if need be after a second start, as 87f357c does. CONTROL=1 leaves the bad block out.
"""

import fcntl
import glob
import struct
import time

from harness.core import CONTROL, Drive, main, own_mounts, wait


def test(net):
    net.init("--replicas", "1", "--archive", net.archive)
    drive, n = Drive(net), "aggregator-0-0"
    net.move_data(n, drive.data)
    net.start(*net.names())
    net.need(net.ready, 120, "the network to be ready")
    net.spends(24)
    time.sleep(75)  # the archive is read back for the last time
    net.need(net.current, 30, "the archive to be current")
    net.stop(n)
    drive.reboot()
    if not CONTROL:
        with open(sorted(glob.glob(net.data(n) + "/log/0*"))[0], "rb") as f:
            drive.failing[struct.unpack("i", fcntl.ioctl(f, 1, struct.pack("i", 0)))[0]] = 1  # FIBMAP
    for start in 1, 2, 3:
        net.start(n)
        if wait(lambda: net.spend(timeout=4)["o"] == "CERTIFIED", 25):
            return False, "the shard serves at start %d" % start
        net.warnings(n, 1)
        net.stop(n)
    return True, "the shard is down after three starts"


own_mounts()
main(test)
