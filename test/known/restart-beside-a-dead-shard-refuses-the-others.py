"""A certifier's restart beside a dead shard stops the rounds for 5 s, and gets a sound shard's spends refused.

Two certifiers are down, and shard 1 died with accepted spends 13 s ago. A third certifier is killed and started at once.
Right: within 3 s the rounds go on, and shard 0 refuses nothing more. CONTROL=1 leaves shard 1 up.
"""

import time

from harness.core import CONTROL, CannotRun, main


def test(net):
    def newest():
        return int(net.call("GetRound", {}).get("round", 0))

    net.up("--shards", 2)
    certifiers = net.names("certifier")
    net.kill(*certifiers[:2])
    time.sleep(2)
    answers = []
    for _ in range(40):
        time.sleep(0.05)
        answers.append(net.spend(net.source(128, 255), return_accepted=True))
    if not CONTROL:
        net.kill(*net.names("aggregator-1-"))
    if answers[-1]["o"] != "ACCEPTED":
        raise CannotRun("the last spend was not accepted")
    time.sleep(13)
    net.kill(certifiers[2])
    net.start(certifiers[2])
    began = time.time()
    time.sleep(0.2)
    before, stopped, refused = newest(), 0, []
    while (now := time.time() - began) < 10:
        if net.spend(net.source(0, 127), return_accepted=True)["o"] != "ACCEPTED":
            refused.append(round(now, 1))
        if newest() <= before:
            stopped = now
        time.sleep(0.2)
    return max([stopped, *refused]) > 3, f"the rounds stopped for {stopped:.1f} s, and shard 0 refused at {refused}"


main(test)
