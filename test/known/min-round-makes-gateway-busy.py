"""A caller with no token, inside its default rate, looks states up with min_round a few rounds ahead.
The idle gateway takes that wait for its own link's delay, and refuses a token holder's spends as gateway_busy.
CONTROL=1 sends the same lookups with no min_round."""

import collections
import os
import time

from harness.gateway import CONTROL, Stream, call, run, spend

RATE, LOOKUPS, AHEAD, SECONDS = (
    int(os.environ.get(k, v)) for k, v in (("RATE", 500), ("LOOKUPS", 40), ("AHEAD", 4), ("SECONDS_RUN", 30))
)


def test(net):
    token = net.cli("token", "add", "--dir", net.dir, "shop", "--rate", 2 * RATE)["token"]
    net.up()
    spends, lookups, by_second = collections.Counter(), collections.Counter(), collections.Counter()

    def on_spend(a):
        if a and a["outcome"] != "accepted":
            spends[a["outcome"] + (" gateway_busy" if a["busy"] else " " + a["message"] if a["message"] else "")] += 1
            if a["busy"]:
                by_second[a["tag"] // RATE] += 1

    shop = Stream(on_spend, token)
    stranger = Stream(lambda a: a and lookups.update([a["outcome"] + " " + a["message"][:30]]))
    signed = [spend(net.id)[2] for _ in range(RATE * SECONDS)]
    start, newest, sent, asked = time.time(), 0, 0, 0
    for tick in range(SECONDS * 50):
        time.sleep(max(0, start + tick / 50 - time.time()))
        if tick % 10 == 0:
            newest = int(call("GetRound", {}, token)["round"])
        due = RATE * (tick + 1) // 50
        shop.spends([(i, signed[i]) for i in range(sent, due)])
        sent = due
        due = LOOKUPS * (tick + 1) // 50
        if due > asked:
            stranger.lookups([(i, os.urandom(32)) for i in range(asked, due)], 0 if CONTROL else newest + AHEAD)
            asked = due
        if tick % 250 == 249:
            print(
                f"{tick // 50 + 1:3} s: admitted rate",
                net.metric("gateway-0", "keelstone_gateway_admitted_rate"),
                flush=True,
            )
    time.sleep(6)
    print("the shop's spends:", dict(spends))
    print("the stranger's lookups:", dict(lookups))
    print("busy, by second:", [by_second[i] for i in range(SECONDS)])
    print(f"the gateway used {net.metric('gateway-0', 'process_cpu_seconds_total'):.1f} s of processor time in all")
    busy = spends["refused gateway_busy"]
    return busy > sent / 50, f"{busy} of {sent} spends were refused as gateway_busy"


run(test)
