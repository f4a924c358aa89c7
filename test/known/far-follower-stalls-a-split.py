"""A shard of three has one replica 150 ms away, and its near follower is down. While no spend waits, it is split. The
split's entry weighs nothing, so it is offered only in a round's last step, which is timed with no regard to the follower's
cosignature. It misses every round, and the spends that are then accepted behind it wait until the lead moves, or expire.
CONTROL=1 leaves the near follower up.
It needs root, nft and setpriv: the distance is a proxy on each of that replica's links."""

import asyncio
import json
import os
import sys
import threading
import time

os.environ.setdefault("GOMAXPROCS", "2")
from harness.core import CONTROL, CannotRun, main, must, run, say, tally  # noqa: E402

if os.environ.get("IN_OWN_NETWORK") != "1":
    if run("unshare", "-n", "true").returncode:
        print("COULD NOT RUN: needs root, for unshare -n")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))

DELAY = int(os.environ.get("DELAY_MS", 150)) / 1000
LOOP = asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()


async def pipe(reader, writer):
    queue = asyncio.Queue()

    async def send():
        try:
            while True:
                due, data = await queue.get()
                await asyncio.sleep(max(0, due - time.monotonic()))
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    task, data = asyncio.ensure_future(send()), b"x"
    while data:
        try:
            data = await reader.read(1 << 18)
        except OSError:
            data = b""
        queue.put_nowait((time.monotonic() + DELAY, data))
    await task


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


def one_far_one_down(net, *flags):
    """Leaves shard 1 with a near leader and a far follower. The control keeps the near follower too."""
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
        say("killed the near follower")


def test(net):
    one_far_one_down(net)
    time.sleep(3)
    split = net.begin("split", "--shard", 1, "--timeout", "60s")
    for _ in range(150):
        net.start_new()
        time.sleep(0.1)
    stuck = split.poll() is None
    say("after 15 s the split", "has not ended" if stuck else "has ended")
    got = tally(a["o"] for a in net.steadily(40, 0.3, 128, 255))
    say("40 spends:", got)
    net.finish(split, 60)
    if stuck and got.get("CERTIFIED") != 40:
        return True, f"a split held up its shard, with every quorum up: {got}"
    if got.get("CERTIFIED") != 40:
        raise CannotRun(f"spends failed though the split had ended: {got}")
    return False, "the split ended, and every spend was certified"


main(test)
