"""Behind a proxy with two gateways, phones lose their places in line again and again.

Promise: phones that wait for turns are served nearly in order (docs/tasks/serve-a-crowd.md).
Cause: only the gateway that gave a ticket can read it, and the proxy may send each knock to another.
CONTROL=1 has the phones call the gateways directly, also by HTTPS.
"""

from harness import crowd, proxy
from harness.core import CONTROL, main

PHONES = 900


def test(net):
    proxy.up(net, "--gateways", 2, "--replicas", 1, capacity=20)
    way = {"https": True} if CONTROL else {"gateways": ["https://" + proxy.ADDRESS] * 2}
    phones = crowd.play(net, after=20, phones=PHONES, perSecond=150, patience=100, **way)
    served = [p for p in phones if p["Outcome"] != "no turn"]
    crowd.need_most(served, PHONES, "phones got a turn")

    # The nth phone to get its first answer is due the nth turn.
    served.sort(key=lambda p: p["Told"][0][0] if p["Told"] else p["Came"])
    turns = sorted(p["Turn"] for p in served)
    margin = max(8, turns[-1] / 4)
    misplaced = sum(abs(p["Turn"] - due) > margin for p, due in zip(served, turns))
    return misplaced > PHONES / 5, f"{misplaced} of {len(served)} phones were served over {margin:.0f} s out of order"


main(test)
