"""`resume --last-state` does waive an archive that shows later rounds, if it has only their leaves, and of three at most.

docs/operating.md: "It cannot waive an archive that shows later rounds". Shard 0 cannot write rounds/ for the last seconds before
a power cut, while shard 1 archives a certified spend. Every node goes back to a snapshot from just before that spend, and the
operator gives the word that the replicas offer (it is untrue). Right: the rival is not certified. CONTROL=1 lets shard 0 write.
"""

import glob
import os
import time

from harness.core import CONTROL, CannotRun, Disk, K, details, main, own_mounts, run, say, wait


def test(net):
    net.init("--shards", 2, "--archive", net.archive)
    disk = Disk(net, "disk", net.names())
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    net.spends(8)
    net.need(net.current, 90, "a current archive")
    if not CONTROL:
        net.mount("--bind", "-o", "ro", net.archive + "/rounds", net.archive + "/rounds")
    disk.snapshot()
    first = net.spend(net.source(128, 255))
    if first["o"] != "CERTIFIED":
        raise CannotRun("the spend was not certified")

    def has(kind):
        return any(
            first["sent"] in open(f, "rb").read()
            for f in glob.glob(f"{net.archive}/{kind}/001/**", recursive=True)
            if os.path.isfile(f)
        )

    net.need(lambda: has("leaves") and has("spends"), 10, "shard 1 to archive it")
    time.sleep(1 if CONTROL else 0)
    net.kill(*net.names())
    if not CONTROL:
        net.unmount(net.archive + "/rounds")
    say("a spend is certified in round", first["round"], "and its leaf is in the archive")
    disk.roll_back()
    net.start(*net.names())
    time.sleep(5)
    details(net, "aggregator-0-0")
    say(run(K, "resume", "--last-state", *[f"{net.dir}/{n}" for n in net.names("aggregator")]).stdout.split("\n")[0])
    wait(net.ready, 12)
    second = net.spend(first["source"], timeout=10)
    say("the rival is", second["o"], "in round", second.get("round"))
    if second["o"] != "CERTIFIED":
        return False, "the rival's outcome is " + second["o"]
    return True, "a state whose leaf and signed spend are in the archive is certified to another payload"


own_mounts()
main(test)
