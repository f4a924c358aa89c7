"""Certification takes 3 s, and the network is idle. A wallet pays with six vouchers, 0.6 s apart, and asks for one
bundle of the six as soon as the first is accepted. Prove is refused as OVERLOADED.
CONTROL=1 sends the six spends through the other gateway."""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.gateway import BASE, CONTROL, call, run, spend


def test(net):
    net.up()
    port = BASE + 1 if CONTROL else BASE

    def pay(i):
        time.sleep(i * 0.77)
        spends = [spend(net.id) for _ in range(6)]

        def send(s):
            return call("Spend", dict(s[1], return_accepted=True), port=port)["outcome"]

        if send(spends[0]) != "OUTCOME_ACCEPTED":
            return "not accepted"
        later = [threading.Timer(0.6 * n, send, [spends[n]]) for n in range(1, 6)]
        for t in later:
            t.start()
        a = call("Prove", {"state_ids": [s[0] for s in spends]})
        for t in later:
            t.join()
        return "bundle" if a.get("bundle") else f"{a['failure']['refusal']}: {a['failure']['message']}"

    with ThreadPoolExecutor(30) as pool:
        got = collections.Counter(pool.map(pay, range(30)))
    print(dict(got))
    refused = sum(n for k, n in got.items() if "OVERLOADED" in k)
    return refused >= 3, f"{refused} of 30 calls to Prove were refused as overloaded"


run(test, "--gateways", 2, "--certify-delay", "3s")
