"""The archive is moved and its old place deleted. A full stop then costs shard 0, and the operator's folder.

Right: `recover` succeeds from a backup of that folder from before the move. CONTROL=1 keeps the folder.
"""

import shutil
import time

from harness.core import CONTROL, K, main, must


def test(net):
    net.up("--shards", 2, "--round", "250ms", "--archive", net.archive)
    net.spends(24)
    must(K, "backup", net.dir + "/operator", "--with-keys", "--out", net.top + "/op")
    shutil.copytree(net.archive, net.top + "/second")
    net.op("archive", "set", "--archive", net.top + "/second")
    time.sleep(3)
    net.need(net.current, 60, "a current archive")
    shutil.rmtree(net.archive)
    net.spends(24)
    time.sleep(10)
    net.destroy(*net.names("aggregator-0-"))
    rest = net.names()
    net.kill(*rest)
    net.start(*rest)
    time.sleep(3)
    if not CONTROL:
        shutil.rmtree(net.dir + "/operator")
        must(K, "restore", net.dir + "/operator", "--from", net.top + "/op")
    code, _ = net.op("recover", "--shard", 0, limit=60)
    return code != 0, f"recover exits with {code}"


main(test)
