"""A passing read error on one old log header makes a replica restart its log, and it never takes it back.

The replicas keep their data/ on one storage device. They are killed just after a spend is accepted. For 8 s at their next start,
reads of ONE 4 KiB block of each log fail: the header of a term's first entry, which the stored tree is long past. No stored byte changes.
Right: once reads work the shard serves (a replica that exits is started again), and the accepted spend is certified.
CONTROL=1 leaves the errors out. REPLICAS=1 runs a lone replica. INIT adds flags to init.
"""

import fcntl
import glob
import json
import os
import struct
import time

from harness.core import CONTROL, CannotRun, Drive, K, main, own_mounts, run, say, wait


def fail_block(drive, path, block):
    with open(path, "rb") as f:
        drive.failing[struct.unpack("i", fcntl.ioctl(f, 1, struct.pack("i", block)))[0]] = 1  # FIBMAP


def test(net):
    net.init("--replicas", os.environ.get("REPLICAS", "3"), *os.environ.get("INIT", "").split())
    drive, replicas = Drive(net), net.names("aggregator")
    for n in replicas:
        net.move_data(n, drive.data)
    net.start(*net.names())
    net.need(net.ready, 120, "the network to be ready")
    net.spends(24)
    time.sleep(float(os.environ.get("SETTLE", "12")))  # the tree is made durable
    net.spend()  # returns just after a round has closed
    last = net.spend(return_accepted=True)
    net.kill(*replicas)
    if last["o"] != "ACCEPTED":
        raise CannotRun("the last spend was not accepted")
    drive.reboot()
    for n in [] if CONTROL else replicas:
        fail_block(drive, sorted(glob.glob(net.data(n) + "/log/0*"))[0], 0)
    net.start(*replicas)
    time.sleep(8)
    drive.heal()

    def serves():
        net.start(*replicas)  # any that has exited
        return net.lookup(last["source"])["o"] == "SPENT" or net.spend(timeout=4)["o"] == "CERTIFIED"

    if wait(serves, 45):
        spent = wait(lambda: net.lookup(last["source"])["o"] == "SPENT", 15)
        net.warnings(replicas[0], 6)
        return not spent, "the shard serves, and the accepted spend is " + ("certified" if spent else "gone")
    for e in [e for e in net.log(replicas[0]) if "log" in e["msg"] or "block" in e["msg"] or "replica" in e["msg"]][
        -7:
    ]:
        print("         |", json.dumps(e)[:300])
    print(run(K, "status", "--network", net.file).stdout)
    net.stop(*replicas)
    net.start(*replicas)
    say(
        "after a restart by hand the shard serves:",
        wait(serves, 40),
        "; the accepted spend:",
        net.lookup(last["source"])["o"],
    )
    return (
        True,
        "45 s after an error that changed no byte has passed, the replicas run on without their logs, and the shard is down",
    )


own_mounts()
main(test)
