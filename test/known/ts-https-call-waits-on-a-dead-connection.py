"""A NAT forgets a phone's TCP connection just after its spend has left; new connections work. The TypeScript SDK's probes go by
a new connection, so the gateway seems alive, and the call waits out its whole limit of 13 s. Go's pings share the call's
connection, and it is past in about a second. HTTPS is the SDK's only carrier in a browser, or with no `ca` in network.json.
CONTROL=1 drops nothing."""

import subprocess
import time

from harness.clients import BASE, CONTROL, Driver, Net, need, own_network_namespace, random_hash, run, together

own_network_namespace()


def test():
    net = Net("--replicas", 1, "--gateways", 2, "--certify-delay", "1s").up()

    def nft(text):
        return subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    took = {}
    nft(
        "table inet nat2 { set dead { type inet_service; }; chain out { type filter hook output priority 0; tcp sport @dead drop; tcp dport @dead drop; }; }"
    )

    def forget(d):
        time.sleep(0.2)
        lines = subprocess.check_output(
            ["ss", "-Htnp", "state", "established", f"( dport = :{BASE} or dport = :{BASE + 1} )"], text=True
        ).splitlines()
        ports = [line.split()[2].rsplit(":", 1)[1] for line in lines if f"pid={d.p.pid}," in line]
        need(ports, "no connection")
        if not CONTROL:
            nft("add element inet nat2 dead { %s }" % ",".join(ports))

    for d in Driver("Go"), Driver("TS"):
        for _ in range(3):
            d.ask("new", network=net.file, calls="https")
            d.ask("prepare")
            r = together(lambda: d.ask("spend", source=random_hash(), payload="p"), lambda: forget(d))[0]
            took.setdefault(d.sdk, []).append((r.get("outcome"), r["s"]))
            d.ask("close")
    return any(s > 8 for rs in took.values() for _, s in rs), f"(outcome, seconds): {took}"


run(test)
