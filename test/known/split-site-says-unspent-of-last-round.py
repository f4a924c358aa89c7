"""A network spans two sites, 100 ms apart. The far one has a gateway, a follower and three certifiers. The link breaks
just as a round is certified at the near site, so the far site never hears it announced, though its
certifiers voted for it. They tell their gateway that they have no later round, so it stays "in touch". For as long as
the break lasts it says *unspent* of the certified state, denies the round, and passes /health. The documents allow 1.5 s.

There is no archive: a far site that still reaches one learns the round from it.
FAR=replicas puts two followers and two certifiers there instead. DELAY=1.5s slows certification to that, and breaks
the link at no chosen moment. CONTROL=1 breaks it half a round later. It needs root and nft."""

import http.client
import os
import queue
import random
import socket
import subprocess
import threading
import time

from harness.clients import BASE, CONTROL, Net, Spend, call, must, need, own_network_namespace, run, say, until

own_network_namespace()
ONE_WAY = float(os.environ.get("ONE_WAY", "0.1"))
DELAY = os.environ.get("DELAY")
broken = threading.Event()
looked = [float("inf")]  # On a busy machine, nothing crosses until the script has looked for a new round since.


def pump(a, b):
    q = queue.Queue()

    def write():
        try:
            while (x := q.get())[1]:
                time.sleep(max(0, x[0] - time.time()))
                while looked[0] < x[0] - ONE_WAY / 2 and not broken.is_set():
                    time.sleep(0.005)
                if not broken.is_set():
                    b.sendall(x[1])
            b.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    threading.Thread(target=write, daemon=True).start()
    try:
        while d := a.recv(1 << 16):
            q.put((time.time() + ONE_WAY, d))
    except OSError:
        pass
    q.put((0, b""))


def relay(listener, port):
    while True:
        a, _ = listener.accept()
        try:
            b = socket.create_connection(("127.0.0.1", port), source_address=("127.0.0.9", 0))
        except OSError:
            a.close()
            continue
        for s, t in ((a, b), (b, a)):
            s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=(s, t), daemon=True).start()


def join_sites(net, far):
    """Sends every connection between the sites through a relay. The far site's nodes run in group 4242."""
    rules = ""
    for n in must("roster", "show", "--dir", net.dir)["nodes"]:
        if n.get("address"):
            port, other = int(n["address"].rsplit(":", 1)[1]), "!=" if n["name"] in far else "=="
            listener = socket.create_server(("127.0.0.1", port + 2000))
            threading.Thread(target=relay, args=(listener, port), daemon=True).start()
            rules += f"ip saddr != 127.0.0.9 tcp dport {port} meta skgid {other} 4242 redirect to :{port + 2000}\n"
    table = "table ip sites { chain out { type nat hook output priority -100;\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def test():
    net = Net("--gateways", 2, "--archive", "none", *(["--certify-delay", DELAY] if DELAY else []))
    far = ["gateway-1", "aggregator-0-2", "certifier-5", "certifier-6"]
    far.append("aggregator-0-1" if os.environ.get("FAR") == "replicas" else "certifier-4")
    join_sites(net, far)
    net.start(*[n for n in net.names() if n not in far])
    net.start(*far, group=4242)
    net.up()
    for _ in range(6):
        if (leader := net.leader()) not in far:
            break
        net.kill(leader)
        time.sleep(3)
        net.start(leader, group=4242)
        need(until(net.ready, 60), "not ready again")
    need(net.leader() not in far, "the far site leads")
    time.sleep(3)

    proved = []

    def pay():
        spend = Spend()
        try:
            answer = call("Spend", spend.json(net), timeout=20)
        except OSError:
            return
        if "CERTIFIED" in str(answer.get("outcome")).upper():
            proved.append((int(answer["round"]), time.time(), spend.state, spend))

    def customers():
        while not broken.wait(0.1):
            threading.Thread(target=pay, daemon=True).start()

    threading.Thread(target=customers, daemon=True).start()
    time.sleep(5 + random.random())
    if not DELAY:
        looked[0] = time.time()
        before = call("GetRound", {})["round"]

        def new_round():
            began = time.time()
            if call("GetRound", {})["round"] != before:
                return True
            looked[0] = began

        need(until(new_round, 10, 0.002), "no round came")
        if CONTROL:
            looked[0] = float("inf")
            time.sleep(0.5)
    broken.set()
    time.sleep(3)
    need(proved, "nothing was certified")
    say("newest rounds:", [call("GetRound", {}, port=BASE + i).get("round") for i in (0, 1)], len(proved), "proofs")
    number, at, _, spend = max(proved)
    need(net.lookup(spend, "--gateway", net.url(0)).get("outcome") == "spent", "the near site has no proof")
    worst = 0
    for wait in (4, 22):
        time.sleep(max(0, at + wait - time.time()))
        age = time.time() - at
        found = net.lookup(spend, "--gateway", net.url(1), "--timeout", "3s")
        asked = call("GetRound", {"round": number}, port=BASE + 1)
        c = http.client.HTTPConnection("127.0.0.1", BASE + 1)
        c.request("GET", "/health")
        say(
            f"{age:.0f} s after its proof in round {number}: {found.get('outcome') or found['error']}",
            f"as of {found.get('as_of_round')} | GetRound: {asked['http']} {asked.get('message', '')}",
            f"| /health {c.getresponse().status}",
        )
        if found.get("outcome") == "unspent":
            worst = age
    say("the same spend there:", net.spend(spend, "--gateway", net.url(1), "--timeout", "5s")[1].get("outcome"))
    return worst > 0, f"the last verified unspent was asked for {worst:.0f} s after the spend's proof"


run(test)
