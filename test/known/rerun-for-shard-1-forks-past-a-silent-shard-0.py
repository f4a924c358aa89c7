"""`recover --shard 1` is interrupted once it has published its roster. The certifiers, the gateway and the archive then go back to a snapshot
from before an earlier, finished recovery of shard 0. The rerun finds that restart awaited again, and has rounds certified in shard 0's place.
It waits for replicas only if shard 0 is named, so it forks past shard 0's silent ones. CONTROL=1 has those up before the rerun."""

import os
import shutil
import time

from harness.core import CONTROL, CannotRun, main, say, wait


def snap(src, dst):
    """A snapshot of a disk keeps inodes. Keelstone looks at one file's, which never changes."""
    return os.link(src, dst) if os.path.basename(src) == "stamp" else shutil.copy2(src, dst)


def test(net):
    net.up("--round", "250ms", "--shards", 2, "--archive", net.archive)
    net.spends(12)
    net.need(net.current, 60, "a current archive")
    time.sleep(2)
    certifiers = net.names("certifier")
    site = certifiers + net.names("gateway")
    net.stop(*net.names())
    for n in site:
        shutil.copytree(f"{net.dir}/{n}", f"{net.top}/snap/{n}", copy_function=snap)
    shutil.copytree(net.archive, net.top + "/snap/archive")
    say("a snapshot of the certifiers, the gateway and the archive")
    net.start(*net.names())
    net.need(net.ready, 60, "the network")
    time.sleep(3)
    net.spends(12)
    net.destroy(*net.names("aggregator-0-"))
    if net.op("recover", "--shard", 0)[0] != 0:
        raise CannotRun("the first recovery failed")
    net.need(net.ready, 60, "the network")
    net.spends(12)
    newest = net.status()["round"]

    zero = net.names("aggregator-0-")
    net.destroy(*net.names("aggregator-1-"))
    p = net.begin("recover", "--shard", 1)

    def published():
        p.out.seek(0)
        return "published roster" in p.out.read()

    if not wait(published, 60, 0.005):
        raise CannotRun("recover published no roster")
    p.kill()
    p.wait()
    say("recover --shard 1 is killed once it has published its roster")
    net.kill(*site, *zero)
    for n in site:
        shutil.rmtree(f"{net.dir}/{n}")
        os.rename(f"{net.top}/snap/{n}", f"{net.dir}/{n}")
    shutil.rmtree(net.archive)
    os.rename(net.top + "/snap/archive", net.archive)
    net.start(*site, *(zero if CONTROL else []))
    time.sleep(3)
    say("back on the snapshot, at round", net.status().get("round"), "; shard 0's disks have round", newest)
    net.op("recover", "--shard", 1, "--timeout", "40s", limit=60)
    say("the network's round:", net.status().get("round"))
    net.start(*zero)

    def forked():
        return sum(os.path.exists(net.data(n) + "/forked") for n in certifiers)

    wait(lambda: forked() == 7, 12)
    say("certifiers that hold two certified rounds that cannot be on one chain:", forked())
    if forked():
        return True, "recover had a round certified again, though three listed replicas had the later rounds"
    return False, "no round was certified again"


main(test)
