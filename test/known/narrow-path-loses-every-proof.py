"""An IPv4 path with a round trip of 140 ms and an MTU of 1,000 that drops fragments. Notices pass, and a proof of up to 1,200 bytes is sent whole all five
times, so it never arrives. The notice has ruled HTTPS out, so a certified spend ends unknown after 15 s.
CONTROL=1 lets the path carry 1,280."""

import collections
import random
import time

from harness.clients import BASE, CONTROL, Driver, Net, Relay, random_hash, run, say, together


def test():
    net = Net("--replicas", 1, "--leaves", 1000000).up()
    relay = Relay(BASE + 900, BASE)
    most = (1280 if CONTROL else 1000) - 28
    lost = []
    relay.fate = lambda up, b, flow: [0.07] if len(b) <= most else lost.append(len(b)) or []
    drivers = Driver("Go"), Driver("TS")
    others = Driver("Go")
    others.ask("new", network=net.file, calls="datagram")
    end = time.time() + 24

    def crowd():  # other phones, so that the gateway is not idle
        while time.time() < end:
            others.ask("submit", source=random_hash(), payload="p")
            time.sleep(0.01)

    def pay(d, name):
        time.sleep(4 + random.random())
        d.ask("new", name, network=net.file, gateways=[relay.url])
        r = d.ask("spend", name, source=d.sdk + name, payload="p")
        return d.sdk, r.get("outcome"), round(r["s"]), others.ask("lookup", source=d.sdk + name).get("outcome")

    seen = collections.Counter(
        together(crowd, *[lambda d=d, i=i: pay(d, f"c{i}") for d in drivers for i in range(5)])[1:]
    )
    say("dropped", len(lost), "of", min(lost, default=0), "to", max(lost, default=0), "bytes")
    return any(k[1] != "certified" for k in seen), f"(SDK, outcome, seconds, the state): {dict(seen)}"


run(test)
