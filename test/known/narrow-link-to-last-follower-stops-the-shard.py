"""A shard of three has one replica down, and the links of its other follower carry 150 kB/s each, about two thirds of what
the load needs. Rounds are the default. The shard should refuse the excess and certify the rest. But the follower hears of a
mark only behind the entries that queue for it, so it cosigns each step after its round is sealed. The shard certifies next to
nothing, and what it has accepted expires. CONTROL=1 leaves the other follower up, with the same narrow links.
It needs root, nft and setpriv: the limit is a proxy on each of that replica's connections."""

import asyncio
import json
import os
import re
import sys
import threading
import time

os.environ.setdefault("GOMAXPROCS", "2")
from harness.core import CONTROL, CannotRun, K, main, must, run, say  # noqa: E402

if os.environ.get("IN_OWN_NETWORK") != "1":
    if run("unshare", "-n", "true").returncode:
        print("COULD NOT RUN: needs root, for unshare -n")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))

RATE = int(os.environ.get("BYTES", 150_000))
narrow = threading.Event()
LOOP = asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()


async def pipe(reader, writer):
    try:
        while data := await reader.read(4096):
            if narrow.is_set():
                await asyncio.sleep(len(data) / RATE)
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()


def proxy(port):
    async def serve(r, w):
        try:
            r2, w2 = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            w.close()
            return
        await asyncio.gather(pipe(r, w2), pipe(r2, w))

    asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, "127.0.0.1", port + 1000), LOOP).result()


def start(net, far):
    """Starts each node in a group by which the packet filter sends its links to or from a far node through a proxy."""
    port = {n: int(json.load(open(f"{net.dir}/{n}/config.json"))["listen"].split(":")[1]) for n in net.names()}
    rules = []
    for n, p in port.items():
        proxy(p)
        rules.append(f"meta skgid {5000 if n in far else 5001} tcp dport {p} redirect to :{p + 1000}")
    must("nft", "table ip t { chain o { type nat hook output priority -100; %s; }; }" % "; ".join(rules))
    for n in port:
        net.start(n, under=["setpriv", "--regid", "5001" if n in far else "5000", "--clear-groups"])


def one_narrow_one_down(net, *flags):
    """Leaves shard 1 with a sound leader and the narrow follower. The control keeps the sound follower too."""
    must("ip", "link", "set", "lo", "up")
    net.init("--shards", 2, "--gateways", 1, *flags)
    start(net, ["aggregator-1-2"])
    net.need(net.ready, 90, "the network to be ready")
    time.sleep(3)
    net.need(lambda: net.leader(1) != "aggregator-1-2", 40, "a near leader")
    if net.spends(3, 128, 255) != 3:
        raise CannotRun("the shard certifies nothing at the start")
    if not CONTROL:
        net.kill(*{"aggregator-1-0", "aggregator-1-1"} - {net.leader(1)})
        say("killed the sound follower")


def test(net):
    one_narrow_one_down(net)
    narrow.set()
    r = run(K, "bench", "--network", net.file, "--rate", 2500, "--duration", "20s", "--connections", 4)
    line = re.search(r"^  shard 1 +([^;]*);", r.stdout, re.M)
    if not line:
        raise CannotRun("bench gave no report: " + r.stderr[-300:])
    got = {word: int(count) for count, word in re.findall(r"(\d+) (\w+)", line[1])}
    if got.get("expired", 0) > 100:
        return True, "accepted spends expired, with every quorum up. Shard 1: " + line[1]
    return False, "shard 1: " + line[1]


main(test)
