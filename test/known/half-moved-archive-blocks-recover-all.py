"""docs/archive.md ("to recover a shard that is lost sooner, set the archive back"): after a move that one shard has not finished,
`recover --shard all` refuses at the new place and at the old one. The seats let go of shard 0's spends as soon as the NEW place has them.

Shard 1's machines have not mounted the new share. Spends go on, and then every replica's disk is lost.
Right: `recover --shard all` works at one of the places. CONTROL=1 does not move the archive.
"""

import os
import shutil
import time

from harness.core import CONTROL, main, own_mounts

own_mounts()


def test(net):
    net.up("--shards", 2, "--round", "500ms", "--archive", net.archive)
    net.spends(24)
    net.need(net.current, 90, "a current archive")
    os.mkdir(new := net.top + "/new")
    os.mkdir(empty := net.top + "/empty")
    for n in net.names("aggregator-1-"):
        net.stop(n)
        net.start(n, under=["unshare", "-m", "sh", "-c", f'mount --bind {empty} {new} && exec "$@"', "sh"])
        net.need(net.ready, 30, n)
    time.sleep(6)
    if not CONTROL:
        shutil.copytree(net.archive, new, dirs_exist_ok=True, ignore=shutil.ignore_patterns(".*"))
        time.sleep(2)
        net.spends(24)  # certified between the copy and the command
        time.sleep(8)
        net.op("archive", "set", "--archive", new)
    for _ in range(3):
        net.spends(24)
    time.sleep(10)
    net.destroy(*net.names("aggregator"))
    code, _ = net.op("recover", "--shard", "all")
    if code:
        net.op("archive", "set", "--archive", net.archive)
        code, _ = net.op("recover", "--shard", "all")
    if code:
        return True, "`recover --shard all` refuses at both places"
    got = net.rivals()
    return got != {"CONFLICT": len(net.certified)}, "rivals get %s" % got


main(test)
