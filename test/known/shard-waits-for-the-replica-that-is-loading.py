"""With two replicas of three up, the shard has no leader while the one with the longer log is loading its tree.

One follower is paused for a round. The other is restarted, and its load is slow, as a large tree's is. The leader then dies.
The first follower is ready and lacks a few entries, which the loading one has.
Right: the shard takes spends within 15 s. CONTROL=1 leaves the pause out, and the same two replicas serve at once.
"""

import shutil
import signal
import time

from harness.core import CONTROL, CannotRun, main, say, wait


def test(net):
    net.up("--shards", 2, "--leaves", 1000000)
    net.spends(24)
    leader = net.leader(1)
    short, loading = [n for n in net.names("aggregator-1-") if n != leader]
    net.stop(loading)
    shutil.rmtree(net.data(loading) + "/outline", ignore_errors=True)
    net.start(
        loading,
        under=[
            "strace",
            "-D",
            "-qq",
            "-f",
            "-o",
            "/dev/null",
            "-P",
            net.data(loading) + "/leaves/leaves.data",
            "-e",
            "trace=pread64",
            "-e",
            "inject=pread64:delay_enter=500000",
        ],
    )
    net.need(lambda: net.nodes().get(loading, {}).get("up"), 120, loading + " to be up")
    time.sleep(2)
    if not CONTROL:
        net.send(signal.SIGSTOP, short)
    if not net.spends(24, 128, 255):
        raise CannotRun("the loading replica does not store the log")
    if not CONTROL:  # what waits in its sockets must not reach it
        net.kill(short)
    net.kill(leader)
    net.start(short)
    began = time.time()
    served = wait(lambda: net.spend(net.source(128, 255), timeout=3)["o"] == "CERTIFIED", 15)
    nodes = net.nodes()
    say({n: (nodes[n]["up"], nodes[n]["ready"], nodes[n].get("detail")) for n in (short, loading)})
    if served and nodes[loading]["ready"]:
        raise CannotRun("the load was too quick")
    if served:
        return False, "the shard served after %.0f s, with %s still loading" % (time.time() - began, loading)
    served = wait(lambda: net.spend(net.source(128, 255), timeout=3)["o"] == "CERTIFIED", 100)
    return True, "with two replicas up, the shard took no spend for %s%.0f s" % (
        "" if served else "over ",
        time.time() - began,
    )


main(test)
