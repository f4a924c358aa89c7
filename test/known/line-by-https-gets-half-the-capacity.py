"""A line of phones that use HTTPS is served at half of an otherwise idle gateway's capacity.

Promise: the line gets the room that other callers leave (docs/reference/datagram.md).
Cause: a spend by HTTPS shows no ticket, so the gateway counts the line's own phones as other callers.
CONTROL=1 has the phones use datagrams.
"""

from harness import crowd
from harness.core import CONTROL, main

PHONES, CAPACITY = 2500, 100


def test(net):
    crowd.up(net, CAPACITY)
    phones = crowd.play(net, after=15, phones=PHONES, perSecond=400, patience=100, https=not CONTROL)
    done = sorted(p["Done"] for p in phones if p["Outcome"] == "certified")
    crowd.need_most(done, PHONES, "spends were certified")
    first, last = len(done) // 5, len(done) * 9 // 10
    rate = (last - first) / (done[last] - done[first])
    return rate < 0.7 * CAPACITY, f"with room for {CAPACITY} a second, the line moved at {rate:.0f}"


main(test)
