"""A ticket machine's token has `--rate 0.4`, and so a burst of 1. After a certifier is replaced, each answer needs GetHandovers,
which the gateway counts against the rate that the request has just used. The SDK drops the answer and sends the request again,
which uses the next. Every spend is certified and ends unknown, and every lookup is refused, until the client gets a new
network.json. CONTROL=1 leaves out the replacement."""

import time

from harness.clients import CONTROL, Driver, Net, must, random_hash, run, say, together


def test():
    net = Net("--replicas", 1, "--gateways", 2)
    tokens = {n: must("token", "add", "--dir", net.dir, n, "--rate", 0.4)["token"] for n in ("Go", "TS")}
    net.up()
    drivers = Driver("Go"), Driver("TS")
    for d in drivers:
        d.ask("new", network=net.file, token=tokens[d.sdk])
    if not CONTROL:
        net.replace(2)

    def machine(d):
        d.ask("new", "check", network=net.file)
        seen = []
        for op in "spend", "lookup", "spend", "spend":
            time.sleep(4)
            source = random_hash()
            r = d.ask(op, source=source, payload="p")
            seen.append(
                (op, r.get("refusal") or r.get("outcome"), d.ask("lookup", "check", source=source).get("outcome"))
            )
        say(d.sdk, "(call, result, the state):", seen)
        return seen

    bad = [
        x
        for seen in together(*[lambda d=d: machine(d) for d in drivers])
        for x in seen
        if x[1] not in ("certified", "unspent")
    ]
    return bool(bad), f"{len(bad)} of 8 calls, each after 4 s of rest, got no proof"


run(test)
