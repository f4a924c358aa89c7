"""`keelstone check` "verifies every checksum", but calls a replica intact whose history/roots is random bytes. It then compares no
leaf after the genesis with any root, and still says that they "match their certified roots". CONTROL=1 spoils nothing, and expects "intact"."""

import os

from harness.core import CONTROL, K, main, run, say


def test(net):
    net.up()
    n = "aggregator-0-1"
    net.bench(10).wait()
    net.spends(10)
    net.stop(n)
    path = net.data(n) + "/history/roots"
    size = os.path.getsize(path)
    if not CONTROL:
        open(path, "r+b").write(os.urandom(size))
    r = run(K, "check", f"{net.dir}/{n}")
    say(size, "bytes of roots; exit", r.returncode, r.stdout[:500])
    return r.returncode != (0 if CONTROL else 1), "check exits with %d" % r.returncode


main(test)
