"""A shard of one replica logs a spend that only certifiers 0 and 1 note, so it is never accepted. The replica and the other five die. A bit of
that entry flips. Right: the shard serves, as the entry was never marked. But the five take the mark from the two when they start.
CONTROL=1 flips no bit."""

import glob
import os
import signal
import time

from harness.core import CONTROL, CannotRun, details, main, say, wait


def test(net):
    net.up("--replicas", 1)
    net.spends(24)
    time.sleep(2)
    R, cs, p = "aggregator-0-0", net.names("certifier")[2:], os.urandom(32)
    net.send(signal.SIGSTOP, *cs)
    say("the last spend:", net.spend(payload=p, timeout=0.3)["o"])
    net.kill(R, *cs)
    hits = [h for h in [(f, open(f, "rb").read().find(p)) for f in glob.glob(net.data(R) + "/log/*")] if h[1] >= 0]
    if not hits:
        raise CannotRun("it was not logged")
    if not CONTROL:
        with open(hits[0][0], "r+b") as f:
            f.seek(hits[0][1])
            f.write(bytes([p[0] ^ 1]))
    net.start(*net.names())

    def serves():
        return net.spend(timeout=5)["o"] == "CERTIFIED"

    ok = wait(serves, 20)
    if not ok:
        details(net, R)
        net.warnings(R)
        net.kill(R)
        net.start(R)
        say("after another restart:", wait(serves, 8))
    return not ok, "the shard " + ("serves" if ok else "stays down")


main(test)
