"""Nodes on a disk snapshot take the answer of a node whose disk is not mounted for "nothing later".

Five certifiers, two replicas and a gateway go back to a snapshot. Two certifiers, a replica and a gateway have their newest
data on volumes that are mounted at data/, and start before those are mounted. Nobody runs `resume`. There is no archive.
Right: the rival is not certified. CONTROL=1 mounts the volumes first.
"""

import json
import os
import time

from harness.core import CONTROL, Disk, certify, details, main, own_mounts, rival, say, wait


def test(net):
    net.init("--gateways", 2, "--archive", "none")
    holders = ["certifier-5", "certifier-6", "aggregator-0-2", "gateway-1"]
    disk = Disk(net, "disk", [n for n in net.names() if n not in holders])
    for n in holders:
        os.rename(net.data(n), f"{net.top}/volume-{n}")
        os.mkdir(net.data(n), 0o700)

    def mount_volumes():
        for n in holders:
            net.mount("--bind", f"{net.top}/volume-{n}", net.data(n))

    mount_volumes()
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    certify(net, 1)
    disk.snapshot()
    time.sleep(6)
    first = certify(net, 2)
    time.sleep(1)
    net.kill(*net.names())
    disk.roll_back()
    for n in [] if CONTROL else holders:
        net.unmount(net.data(n))
    net.start(*net.names())
    bug, verdict = rival(
        net,
        first,
        "one state is certified to two payloads, with no operator's word, while four nodes' disks have the first",
    )
    if bug and not CONTROL:
        details(net, *holders)
        net.kill(*holders)
        mount_volumes()
        net.start(*holders)
        wait(lambda: "forked" in json.dumps(net.nodes()), 20)
        say("the volumes are mounted")
        details(net, "certifier-0")
    return bug, verdict


own_mounts()
main(test)
