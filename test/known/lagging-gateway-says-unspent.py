"""The link between one machine (a gateway and a following replica) and the other nodes slowly fills, until what it receives
is 8 s late. Rounds still come once a second, so the gateway counts as in touch. Does it say *unspent* of states that
were certified seconds ago? CONTROL=1 delays nothing. It needs root and nft."""

import http.client
import queue
import socket
import subprocess
import threading
import time

from harness.clients import BASE, CONTROL, Net, Spend, must, need, own_network_namespace, run, say

own_network_namespace()


def test():
    net = Net("--gateways", 2)
    machine = ["gateway-1", "aggregator-0-2"]
    delay = [0]
    rules = ""

    def pump(a, b, late):
        q = queue.Queue()

        def write():
            try:
                while (x := q.get())[1]:
                    time.sleep(max(0, x[0] - time.time()))
                    b.sendall(x[1])
                b.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        threading.Thread(target=write, daemon=True).start()
        try:
            while d := a.recv(1 << 16):
                q.put((time.time() + late * delay[0], d))
        except OSError:
            pass
        q.put((0, b""))

    def relay(listener, port, inside):
        while True:
            a, _ = listener.accept()
            try:
                b = socket.create_connection(("127.0.0.1", port), source_address=("127.0.0.9", 0))
            except OSError:
                a.close()
                continue
            for s in (a, b):
                s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for args in ((a, b, inside), (b, a, not inside)):
                threading.Thread(target=pump, args=args, daemon=True).start()

    for n in must("roster", "show", "--dir", net.dir)["nodes"]:
        if not n.get("address"):
            continue
        port, inside = int(n["address"].rsplit(":", 1)[1]), n["name"] in machine
        listener = socket.create_server(("127.0.0.1", port + 2000))
        threading.Thread(target=relay, args=(listener, port, inside), daemon=True).start()
        rules += f"ip saddr != 127.0.0.9 tcp dport {port} meta skgid {'!=' if inside else '=='} 4242 redirect to :{port + 2000}\n"
    subprocess.run(
        ["nft", "-f", "-"],
        input="table ip lag { chain out { type nat hook output priority -100;\n" + rules + "}\n}\n",
        text=True,
        check=True,
    )
    net.start(*[n for n in net.names() if n not in machine])
    net.start(*machine, group=4242)
    net.up()
    need(net.leader() not in machine, "it leads")
    while not CONTROL and delay[0] < 8:
        delay[0] += 0.1
        time.sleep(0.3)
    worst = 0
    for _ in range(3):
        spend = Spend()
        code, first = net.spend(spend, "--gateway", net.url(0))
        need(code == 0, first)
        began = time.time()
        said = []
        time.sleep(3)

        def ask():
            nonlocal worst
            at = time.time() - began
            found = net.lookup(spend, "--gateway", net.url(1))
            said.append((round(at, 1), found.get("outcome") or found["error"][-70:]))
            if found.get("outcome") == "unspent":
                worst = max(worst, at)

        asking = [threading.Thread(target=ask) for _ in range(8)]
        for t in asking:
            t.start()
            time.sleep(0.5)
        for t in asking:
            t.join()
        c = http.client.HTTPConnection("127.0.0.1", BASE + 1)
        c.request("GET", "/health")
        say(said, "/health", c.getresponse().status)
    return worst > 0, f"the latest unspent was asked for {worst:.1f} s after the spend was certified"


run(test)
