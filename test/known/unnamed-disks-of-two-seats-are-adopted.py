"""Two certifiers' disks name no owner, as earlier releases left them, and are swapped.

Right: neither runs on the other's disk. CONTROL=1 leaves the owners' names on the disks.
"""

import glob
import os

from harness.core import CONTROL, certify, main, wait


def test(net):
    net.up()
    certify(net, 2)
    pair = ["certifier-0", "certifier-1"]
    net.stop(*pair)
    a, b = (net.data(name) for name in pair)
    for owner in [] if CONTROL else glob.glob(f"{a}/owner.*") + glob.glob(f"{b}/owner.*"):
        os.remove(owner)
    os.rename(a, f"{a}.swapping")
    os.rename(b, a)
    os.rename(f"{a}.swapping", b)
    net.start(*pair)
    if wait(lambda: not any(net.alive(name) for name in pair), 20):
        return False, "both refuse"
    return True, "two certifiers run on each other's disks"


main(test)
