"""A stopped default network is copied with its archive, runs on, and the copy is put back. Its replicas rightly wait.
Nobody runs `resume`: the operator stops them and runs `recover --shard 0`. CONTROL=1 does not recover."""

import os
import shutil
import time

from harness.core import CONTROL, certify, details, main, must, rival


def test(net):
    net.up()
    certify(net, 1)
    net.need(net.current, 90, "a current archive")
    root = net.dir
    net.stop(*net.names())
    must("cp", "-a", root, root + ".copy")
    net.start(*net.names())
    net.need(net.ready, 90, "ready")
    first = certify(net, 2)
    time.sleep(2)
    net.stop(*net.names())
    shutil.rmtree(root)
    os.rename(root + ".copy", root)
    net.start(*net.names())
    time.sleep(4)
    details(net, "certifier-0", "aggregator-0-0")
    if not CONTROL:
        net.stop(*net.names("agg"))
        net.op("recover", "--shard", 0, limit=45)
    return rival(net, first, "one state is certified to two payloads", "8s")


main(test)
