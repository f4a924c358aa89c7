"""With no archive, every volume is deleted, and the operator says that the network has not run since. That is untrue.

Right: the rival is not certified. CONTROL=1 leaves the word out.
"""

import shutil
import time

from harness.core import CONTROL, K, certify, main, must, rival


def test(net):
    net.up("--archive", "none")
    first = certify(net, 2)
    net.kill(*net.names())
    for n in net.names():
        shutil.rmtree(net.data(n))
    net.start(*net.names())
    for _ in range(0 if CONTROL else 2):
        time.sleep(4)
        must(K, "resume", "--last-state", *[f"{net.dir}/{n}" for n in net.names()])
    return rival(net, first, "one state is certified to two payloads")


main(test)
