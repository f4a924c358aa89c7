"""A stopped network that has no archive is copied, runs on, and the copy is put back. Nobody runs `resume`.

Right: the rival is not certified. CONTROL=1 keeps the default archive.
"""

import os
import shutil
import time

from harness.core import CONTROL, certify, main, must, rival


def test(net):
    net.up(*([] if CONTROL else ["--archive", "none"]))
    certify(net, 1)
    net.stop(*net.names())
    must("cp", "-a", net.dir, net.dir + ".copy")
    net.start(*net.names())
    net.need(net.ready, 90, "ready")
    first = certify(net, 2)
    net.stop(*net.names())
    shutil.rmtree(net.dir)
    os.rename(net.dir + ".copy", net.dir)
    net.start(*net.names())
    time.sleep(4)
    return rival(net, first, "one state is certified to two payloads")


main(test)
