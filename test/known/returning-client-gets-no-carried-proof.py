"""A client that uses `return_accepted` gets no proof while its spend's shard is down.

Forty spends are accepted, and shard 1 is killed. The gateway and every seat stay up. Until four rounds past its deadline, each
client looks its state up at the same gateway, or with MODE=resend sends the spend again after 3 s.
Right: each gets a proof. CONTROL=1 keeps a call open instead.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.core import CONTROL, CannotRun, main, say, tally

RESEND = os.environ.get("MODE") == "resend"


def test(net):
    net.up("--shards", 2)
    time.sleep(3)
    dead = threading.Event()

    def client():
        first = net.spend(net.source(128, 255), return_accepted=True)
        if first["o"] != "ACCEPTED":
            return None
        source, payload, deadline = first["source"], first["sent"], int(first["acceptance"]["deadline"])
        if CONTROL:
            return net.spend(source, payload, 40)
        dead.wait()
        time.sleep(3 if RESEND else 0)
        while True:
            a = net.spend(source, payload, 40) if RESEND else net.lookup(source)
            if a.get("proof") or int(net.call("GetRound", {}).get("round", 0)) > deadline + 4:
                return a
            time.sleep(1)

    with ThreadPoolExecutor(40) as pool:
        calls = []
        for _ in range(40):
            calls.append(pool.submit(client))
            time.sleep(0.02)
        net.kill(*net.names("aggregator-1-"))
        dead.set()
        ends = [a for call in calls if (a := call.result())]
    if not ends:
        raise CannotRun("nothing was accepted")
    say(tally(a["o"] for a in ends))
    missing = sum(not a.get("proof") for a in ends)
    return missing > 0, f"{missing} of {len(ends)} accepted spends ended with no proof"


main(test)
