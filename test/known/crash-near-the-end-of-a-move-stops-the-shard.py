"""If one follower dies just as the other's move ends, their shard certifies nothing for 25 s.

Promise: a shard can lose a minority of its replicas (docs/guarantees.md).
Cause: the seats close the old replica's place while the dead one still counts as heard. They then take the old replica
for one that has not been warned, and delay the learner's promotion (internal/certifier/repair).
The window is about 2 s, so it tries up to three moves. CONTROL=1 lets the move end first.
"""

import threading
import time

from harness.core import CONTROL, say, wait
from harness.joined import main


def move_and_crash(net, spare):
    """Returns the longest time with no spend certified, and the machine that the move has freed."""
    moved, other = [name for name, n in net.nodes().items() if name.startswith("aggregator") and not n["leader"]]
    freed, victim = net.homes(moved)[0], net.homes(other)[0]
    certified, over = [0], threading.Event()

    def pay():
        while not over.wait(0.2):
            if net.spend(timeout=10)["o"] == "CERTIFIED":
                certified.append(time.time())

    payers = [threading.Thread(target=pay, daemon=True) for _ in range(4)]
    for payer in payers:
        payer.start()
    move = net.begin("move", "--node", moved, "--host", spare.host)
    if CONTROL:
        net.finish(move, 40)
    else:
        learner = moved.replace("aggregator", "learner")
        net.need(lambda: spare.admin(learner, "/readyz")[0] == 200, 40, "the learner to catch up", every=0.01)
    victim.kill()
    crash = time.time()
    wait(lambda: certified[-1] > crash + 12, 47)
    over.set()
    for payer in payers:
        payer.join()
    times = [crash, *sorted(at for at in certified if at > crash), time.time()]
    gap = max(b - a for a, b in zip(times, times[1:]))
    say(f"{other} was killed, and the longest gap was {gap:.0f} s")
    victim.start()
    if not CONTROL:
        net.finish(move, 40)
    return gap, freed


def test(net):
    net.deploy()
    spare = net.add()
    for _ in range(1 if CONTROL else 3):
        gap, spare = move_and_crash(net, spare)
        if gap > 12:
            return True, f"no spend was certified for {gap:.0f} s"
        net.need(net.ready, 40, "the network to be ready again")
    return False, "the shard went on serving"


main(test)
