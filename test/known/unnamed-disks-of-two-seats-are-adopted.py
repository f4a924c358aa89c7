"""Two certifiers' disks from the second release, which name no owner and have no seal, are swapped.

Right: neither runs on the other's disk. CONTROL=1 takes the third release's disks, which have seals.
"""

import os

from harness.core import CONTROL, main, must, wait


def test(net):
    release = "release-3" if CONTROL else "release-2"
    must("tar", "xjf", f"{os.environ['SRC']}/test/e2e/testdata/{release}.tar.bz2", "-C", net.top)
    pair = ["certifier-1", "certifier-2"]
    a, b = (net.data(name) for name in pair)
    os.rename(a, f"{a}.swapping")
    os.rename(b, a)
    os.rename(f"{a}.swapping", b)
    net.start(*pair)
    if wait(lambda: not any(net.alive(name) for name in pair), 20):
        return False, "both refuse"
    return True, "two certifiers run on each other's disks"


main(test)
