"""If UDP is blocked and a gateway is down, AwaitTurn can take minutes at an idle network.

Promise: with no line and no UDP, a turn takes up to 15 s (docs/tasks/serve-a-crowd.md), and one gateway may be lost.
Cause: only every fifth knock goes by HTTPS, and each miss moves to the next gateway, which may be the dead one.
It needs nftables, and a network namespace of its own. CONTROL=1 blocks UDP, but kills no gateway.
"""

from harness import crowd
from harness.core import CONTROL, main, must

PHONES, TOO_LONG = 40, 40


def test(net):
    net.up("--gateways", 2, "--replicas", 1)
    ports = ", ".join(g.rsplit(":", 1)[1] for g in net.gateways)
    must("nft", "add table ip phones; add chain ip phones in { type filter hook input priority 0; }")
    try:
        must("nft", f"add rule ip phones in udp dport {{ {ports} }} drop")
        if not CONTROL:
            net.kill("gateway-0")
        phones = crowd.play(net, phones=PHONES, perSecond=10, patience=120, everyday=1)
    finally:
        must("nft", "delete table ip phones")
    others = [p["Outcome"] for p in phones if p["Everyday"]]
    crowd.need_most([o for o in others if o == "certified"], len(others), "payments with no turn were certified")
    waits = [round(p["Turn"] - p["Came"]) for p in phones if not p["Everyday"]]
    stuck = sum(w > TOO_LONG for w in waits)
    return stuck > 0, f"{stuck} of {PHONES} phones waited over {TOO_LONG} s, and the longest wait was {max(waits)} s"


main(test)
