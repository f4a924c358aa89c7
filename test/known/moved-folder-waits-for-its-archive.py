"""A network whose archive is in its own folder, as by default, is stopped, moved and started.

Right: it gets ready with no `archive set`. CONTROL=1 does not move it.
"""

import os

from harness.core import CONTROL, certify, main, wait


def test(net):
    net.up()
    certify(net, 1)
    net.stop(*net.names())
    if not CONTROL:
        moved = net.top + "/moved"
        os.rename(net.dir, moved)
        net.dir, net.file = moved, moved + "/network.json"
    net.start(*net.names())
    ready = wait(net.ready, 30)
    return not ready, "it is ready" if ready else "its replicas wait for the archive at its old path"


main(test)
