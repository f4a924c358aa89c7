"""One gateway of three comes back without its tokens.json, as a restored one does. It says that it is closed, but /health
passes. Clients with a good token that start there take its UNAUTHORIZED as final, ask no other gateway, and never move:
every spend is refused for as long as that gateway runs. CONTROL=1 leaves the gateway down, and all are certified."""

import collections
import http.client
import os
import time

from harness.clients import BASE, CONTROL, Driver, Net, must, random_hash, run, say, together


def test():
    net = Net("--replicas", 1, "--gateways", 3)
    token = must("token", "add", "--dir", net.dir, "shop", "--rate", 1000)["token"]
    net.up()
    net.kill("gateway-0")
    os.remove(net.dir + "/gateway-0/tokens.json")
    drivers = Driver("Go"), Driver("TS")
    if not CONTROL:
        net.start("gateway-0")
        time.sleep(3)
        c = http.client.HTTPConnection("127.0.0.1", BASE)
        c.request("GET", "/health")
        say("/health:", c.getresponse().status)

    def wallet(d, i):
        d.ask("new", f"c{i}", network=net.file, token=token, newSpends=True)
        end, results = time.time() + 35, []  # clients ask after home every 15 to 30 s
        while time.time() < end:
            results.append(d.ask("sspend" if i % 2 else "spend", f"c{i}", source=random_hash(), payload="p"))
            time.sleep(1)
        return d.sdk + (" stream" if i % 2 else " calls"), results

    wallets = together(*[lambda d=d, i=i: wallet(d, i) for d in drivers for i in range(18)])
    stuck = [(name, rs) for name, rs in wallets if all(r.get("outcome") == "refused" for r in rs)]
    say(collections.Counter(r.get("outcome") for _, rs in wallets for r in rs), stuck and stuck[0][1][-1])
    return (
        bool(stuck),
        f"{len(stuck)} of {len(wallets)} clients had every spend refused for 35 s, with two gateways serving: {dict(collections.Counter(n for n, _ in stuck))}",
    )


run(test)
