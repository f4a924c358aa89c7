"""600 clients follow the rounds, within their token's limits. The gateway is paused for 8 s, and so misses a few announcements.
Each stream then fetches the same rounds for itself, and those beyond 256 are ended with resource_exhausted.
CONTROL=1 leaves the pause out."""

import collections
import signal
import time

from harness.gateway import CONTROL, run, watch_rounds


def test(net):
    token = net.cli("token", "add", "--dir", net.dir, "chain", "--rate", 10000)["token"]
    net.up()
    streams = [[] for _ in range(600)]
    for s in streams:
        watch_rounds(token, s)
    time.sleep(6)
    if not all(s and isinstance(s[-1], int) for s in streams):
        raise RuntimeError("not every stream opened")
    if not CONTROL:
        net.p["gateway-0"].send_signal(signal.SIGSTOP)
    time.sleep(8)
    net.p["gateway-0"].send_signal(signal.SIGCONT)
    time.sleep(8)
    got = collections.Counter("following" if isinstance(s[-1], int) else s[-1] for s in streams)
    print(dict(got))
    return got[
        "resource_exhausted"
    ] > 0, f"{got['resource_exhausted']} of 600 streams were ended with resource_exhausted"


run(test)
