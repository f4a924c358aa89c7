"""A split never ends if its three new replicas share a link of 1 Mbit/s.

An idle network has 2 million leaves. Eight subtrees are split off, and the new replicas' incoming bytes pass
a proxy that only paces them. The three copies are 14 MB, which takes 108 s. The script waits five times as long.
No page comes within 8 s, after which the loader starts again.

CONTROL=1 gives the link 2 Mbit/s. MBITS and REPLICAS set others.
"""

import json
import os
import socket
import threading
import time

from harness.core import BASE, CONTROL, CannotRun, main, say, wait

LEAVES, REPLICAS = 2_000_000, int(os.environ.get("REPLICAS", 3))
MBITS = float(os.environ.get("MBITS", 2 if CONTROL else 1))


class PacedLink:
    """Passes connections on, and lets all of them together carry so many bytes a second inwards."""

    def __init__(self, rate):
        self.rate, self.free, self.carried, self.lock = rate, 0, 0, threading.Lock()

    def add(self, listen, target):
        server = socket.create_server(("127.0.0.1", listen))
        threading.Thread(target=self.accept, args=(server, target), daemon=True).start()

    def accept(self, server, target):
        while True:
            outer, _ = server.accept()
            try:
                inner = socket.create_connection(("127.0.0.1", target))
            except OSError:
                outer.close()
                continue
            for a, b, paced in ((outer, inner, True), (inner, outer, False)):
                b.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(a, b, paced), daemon=True).start()

    def pump(self, a, b, paced):
        try:
            while data := a.recv(65536):
                if paced:
                    with self.lock:
                        self.free = due = max(self.free, time.time() - 0.05) + len(data) / self.rate
                        self.carried += len(data)
                    time.sleep(max(0, due - time.time()))
                b.sendall(data)
        except OSError:
            pass
        for s in (a, b):
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        a.close()


def test(net):
    net.up("--leaves", LEAVES, "--replicas", REPLICAS)
    split = net.begin("split", "--shard", 0, "--at", 248)
    net.need(lambda: len(net.names("aggregator-1-")) == REPLICAS, 30, "the new folders")
    link, new = PacedLink(MBITS * 1e6 / 8), net.names("aggregator-1-")
    for i, name in enumerate(new):
        path = f"{net.dir}/{name}/config.json"
        config = json.load(open(path))
        link.add(int(config["listen"].rsplit(":", 1)[1]), BASE + 150 + i)
        with open(path, "w") as f:
            json.dump(dict(config, listen=f"127.0.0.1:{BASE + 150 + i}"), f)
    net.start(*new)
    size, began = REPLICAS * LEAVES / 32 * 72, time.time()
    say(f"the copies are {size / 1e6:.0f} MB, which takes {size / link.rate:.0f} s at {MBITS:.0f} Mbit/s")
    wait(lambda: split.poll() is not None, 5 * size / link.rate)
    for name in new:
        tries = [e["subtrees"] for e in net.log(name) if e["msg"] == "copying leaves from peers"]
        say(name, "lacked these many subtrees at the start of each try:", tries)
    if split.poll() == 0:
        return False, f"the split ended in {time.time() - began:.0f} s"
    if split.poll() or link.carried < 3 * size:
        raise CannotRun("the split failed, or this machine is too slow to fill the link")
    return True, f"the link delivered {link.carried / 1e6:.0f} MB, and copies of {size / 1e6:.0f} MB have not ended"


main(test)
