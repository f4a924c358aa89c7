"""Two certifiers' disks are full (disk.full, so -tags faults; SEATS=hung or garbage for other faults). They answer probes, and cast no
vote. Then the one link between shard 0's leader and a third certifier grows slow over 8 s: a proxy holds its bytes for DELAY seconds each way.
Both followers have five sound seats in quick reach, so the lead should move and rounds go on. Needs root, unshare and nft.
CONTROL=1 leaves the link quick. HOW=fail has only the control sequencer.fail on the leader."""

import collections
import http.client
import json
import os
import queue
import socket
import subprocess
import threading
import time

from harness import clients
from harness.clients import BASE, CONTROL, Net, Spend, need, own_network_namespace, run, say, tmp, until

clients.K = os.environ["KEELSTONE_FAULTS"]

own_network_namespace()
delay = collections.defaultdict(float)


def proxy(port, target, replica):
    server = socket.create_server(("127.0.0.1", port))

    def pipe(a, b):
        q = queue.Queue()
        b.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def read():
            while True:
                try:
                    data = a.recv(1 << 16)
                except OSError:
                    data = b""
                q.put((time.time() + delay[replica], data))
                if not data:
                    return

        threading.Thread(target=read, daemon=True).start()
        try:
            while True:
                at, data = q.get()
                time.sleep(max(at - time.time(), 0))
                if not data:
                    return b.shutdown(socket.SHUT_RDWR)
                b.sendall(data)
        except OSError:
            pass

    def serve():
        while True:
            a = server.accept()[0]
            try:
                b = socket.create_connection(("127.0.0.1", target))
            except OSError:
                a.close()
                continue
            for ends in (a, b), (b, a):
                threading.Thread(target=pipe, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()


def test():
    how, seat = os.environ.get("HOW", "slow"), "certifier-4"
    net = Net("--gateways", 1, "--archive", tmp("archive"))
    replicas = net.names("aggregator")

    def group(n):
        return 5010 + int(n[-1]) if n in replicas else 5001 if n == seat else 5000

    def port(n):
        return int(net.config(n)["listen"].rsplit(":", 1)[1])

    rules = ""
    free = BASE + 500
    for r in replicas:
        for a, b in (r, seat), (seat, r):
            free += 1
            proxy(free, port(b), r)
            rules += f"meta skgid {group(a)} tcp dport {port(b)} dnat to 127.0.0.1:{free}\n"
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table ip slow { chain out { type nat hook output priority -100;\n" + rules + "}\n}\n",
    )
    for n in net.names():
        net.start(n, group=group(n))
    net.up()

    def leader():
        return [n["name"] for n in net.status().get("nodes", []) if n["leader"]]

    def fault(n, what, body="{}"):
        c = http.client.HTTPConnection(net.config(n)["admin_listen"])
        c.request("PUT", "/faults/" + what, body)
        need(c.getresponse().status < 300, "no fault controls")

    for n in [] if how == "fail" else ["certifier-5", "certifier-6"]:
        fault(
            n,
            *{"full": ["disk.full"], "hung": ["disk.slow", '{"duration": "100s"}'], "garbage": ["certifier.garbage"]}[
                os.environ.get("SEATS", "full")
            ],
        )
    time.sleep(4)
    need(net.spend(Spend())[0] == 0, "no spend is certified before the trigger")
    was = until(leader, 10)[0]
    if CONTROL:
        pass
    elif how == "fail":
        fault(was, "sequencer.fail")
    else:
        for step in range(1, 41):
            delay[was] = float(os.environ.get("DELAY", 3)) * step / 40
            time.sleep(0.2)  # as a queue fills
    seen = []
    began = time.time()
    for _ in range(7):
        time.sleep(5)
        seen.append(net.status().get("round"))
        say(f"{time.time() - began:.0f} s: round {seen[-1]}, led by {leader()}")
    say("not ready:", [n["name"] for n in net.status()["nodes"] if not n["ready"]])
    told = net.spend(Spend(), "--timeout", "4s")[1]
    say("a spend:", told.get("outcome"), told.get("reason"))
    for n in replicas:
        say(
            n,
            dict(
                collections.Counter(
                    " ".join(str(e.get(k, "")) for k in ("msg", "reason", "why"))
                    for e in map(json.loads, open(f"{net.dir}/{n}/log"))
                    if e["msg"] in ("the attempt failed", "moving the lead")
                )
            ),
        )
    made = seen[-1] - seen[2]
    return made < 8, f"{made} rounds from 15 s to 35 s after the trigger; {was} led, and now {leader()}"


run(test)
