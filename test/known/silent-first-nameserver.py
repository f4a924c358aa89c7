"""Nodes are named by host, as in docs/operating.md, and resolv.conf lists two name servers. The first
falls silent. Every other program still resolves each name, after the resolver's default 5 s. The operator's
commands should still reach the nodes, and rounds should resume soon after every node is restarted.
FAULT=leader kills only shard 0's leader instead, which stalls the rounds in about one run of four.
CONTROL=1 leaves both name servers up. It needs root, for its own network and mount namespaces."""

import os
import socket
import struct
import subprocess
import threading
import time

from harness.deployment import (
    BASE,
    CONTROL,
    CannotRun,
    K,
    kill,
    ks,
    metric,
    must,
    private,
    run,
    say,
    sh,
    spawn,
    top,
    undo,
    until,
)

NAMES = [f"certifier-{i}" for i in range(7)] + [f"aggregator-0-{i}" for i in range(3)] + ["gateway-0"]
ADDRESS = {f"{n}.example.test": f"10.9.0.{i + 1}" for i, n in enumerate(NAMES)}
SERVERS, silent = ["127.0.53.1", "127.0.53.2"], set()
PATIENCE, WATCH = 30, 120


def name_server(s, own):
    while True:
        query, asker = s.recvfrom(1500)
        if own in silent:
            continue
        i, labels = 12, []
        while query[i]:
            labels.append(query[i + 1 : i + 1 + query[i]].decode())
            i += 1 + query[i]
        address = ADDRESS.get(".".join(labels).lower())
        answer = (
            b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + socket.inet_aton(address)
            if address and query[i + 1 : i + 3] == b"\0\1"
            else b""
        )
        s.sendto(
            query[:2]
            + struct.pack(">5H", 0x8580 | (0 if address else 3), 1, int(bool(answer)), 0, 0)
            + query[12 : i + 5]
            + answer,
            asker,
        )


def main():
    sh("ip", "link", "set", "lo", "up")
    for a in ADDRESS.values():
        sh("ip", "addr", "add", a + "/32", "dev", "lo")
    for name, text in (
        ("resolv.conf", "".join(f"nameserver {s}\n" for s in SERVERS)),
        ("nsswitch.conf", "hosts: files dns\n"),
    ):
        open(f"{top}/{name}", "w").write(text)
        sh("mount", "--bind", f"{top}/{name}", "/etc/" + name)
        undo.append(lambda name=name: subprocess.run(["umount", "/etc/" + name]))
    for own in SERVERS:
        s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        s.bind((own, 53))
        threading.Thread(target=name_server, args=(s, own), daemon=True).start()
    open(top + "/hosts.txt", "w").write("".join(f"{n}.example.test {n}\n" for n in NAMES))
    must("init", "--dir", top + "/net", "--hosts", top + "/hosts.txt", "--archive", "none", "--base-port", BASE)

    def folder(n):
        return f"{top}/net/{n}.example.test/{n}"

    def newest():
        return metric(folder("gateway-0"), "keelstone_gateway_round") or 0

    for n in NAMES:
        spawn(n, K, "node", folder(n))
    if not until(lambda: newest() > 5 and all(metric(folder(n), "keelstone_node_ready") for n in NAMES), 40):
        raise CannotRun("never ready")

    if not CONTROL:
        silent.add(SERVERS[0])
        say("the first name server falls silent")
    began = time.time()
    found = socket.gethostbyname("certifier-0.example.test")
    say(f"the system's resolver gives {found} in {time.time() - began:.1f} s")
    code, text = ks("status", "--network", top + "/net/network.json")
    say("status exits with", code, "|", text.splitlines()[0])
    results = [ks("roster", "publish", "--dir", top + "/net") for _ in range(2)]
    for code, text in results:
        say("roster publish exits with", code, "|", text.splitlines()[0])

    leader = next(n for n in NAMES[7:10] if metric(folder(n), "keelstone_aggregator_leader"))
    before = newest() + 1
    if os.environ.get("FAULT") == "leader":
        kill(leader)
        say(f"killed the leader {leader}; two replicas of three and all seven certifiers are up")
    else:
        kill(*NAMES)
        say("restarted every node")
        for n in NAMES:
            spawn(n, K, "node", folder(n))
    began = time.time()
    resumed = until(lambda: newest() >= before + 2, WATCH)
    stall = time.time() - began
    say(f"rounds resumed after {stall:.0f} s" if resumed else f"no round for {stall:.0f} s, and still none")
    if not resumed or stall > PATIENCE:
        for n in NAMES[:2]:
            for line in [row for row in open(folder(n) + "/log") if "lookup" in row][-1:]:
                say("  ", line.strip()[:260])
    faults = [f"rounds stopped for {'' if resumed else 'over '}{stall:.0f} s"] * (stall > PATIENCE)
    faults += ["the operator's command reached no node"] * all(code for code, _ in results)
    if faults:
        return 1, "BUG: with one of two name servers silent, " + ", and ".join(faults)
    return 0, f"OK: the operator's command worked, and rounds resumed after {stall:.0f} s"


private("--net", "--mount")
run(main)
