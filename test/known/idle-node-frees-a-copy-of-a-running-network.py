"""A network with no archive has one certifier down. While it runs, its nodes are copied in order, the gateway a second after the rest.
It runs on, is stopped, and the copy is put back, but for the certifier that has been down since before the copy was made,
whose files have not changed (as `rsync -a --delete` would leave them). Nobody runs `resume`.

Right: the rival is not certified. CONTROL=1 puts back the idle certifier's copy too.
"""

import os
import shutil
import signal
import time

from harness.core import CONTROL, certify, details, main, must, rival, say

IDLE = os.environ.get("IDLE", "certifier-0")


def test(net):
    net.up("--archive", "none")
    certify(net, 1)
    net.stop(IDLE)
    time.sleep(3)
    certify(net, 3)
    time.sleep(2)
    copy = net.top + "/copy"
    os.mkdir(copy)
    for name in net.names():
        if name == "gateway-0":
            time.sleep(1)
        must("cp", "-a", f"{net.dir}/{name}", copy)
    say("copied the running network")
    time.sleep(2)
    first = certify(net, 2)
    net.stop(*net.names(), sig=signal.SIGTERM)
    for name in net.names():
        if name != IDLE or CONTROL:
            shutil.rmtree(f"{net.dir}/{name}")
            os.rename(f"{copy}/{name}", f"{net.dir}/{name}")
    net.start(*net.names())
    time.sleep(6)
    details(net, "aggregator-0-1")
    return rival(net, first, "one state is certified to two payloads, with no word from the operator", "12s")


main(test)
