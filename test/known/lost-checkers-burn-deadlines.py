"""Every shard and all seven certifiers stay up. The checkers of three seats crash while spends come for shard 1,
and return 20 s later. The spends should wait, as they do when three certifiers crash; a spend may expire only if its shard is down.
CONTROL=1 kills two checkers. VICTIMS="certifier-0 certifier-1 certifier-2" names others."""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

K = os.environ["KEELSTONE"]
top = tempfile.mkdtemp()
net = top + "/net"
procs = {}
signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))


def start(n):
    procs[n] = subprocess.Popen(
        [K, "node", f"{net}/{n}"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=dict(os.environ, GOMAXPROCS="3"),
    )


def call(name, body={}):
    q = urllib.request.Request(
        f"{public['gateways'][0]}/keelstone.v1.Gateway/{name}",
        json.dumps(body).encode(),
        {"Content-Type": "application/json"},
    )
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(q, timeout=40))
    except OSError:
        return {}


def ready(wait):
    for _ in range(wait * 4):
        if (s := call("Status")).get("nodes") and all(n["ready"] for n in s["nodes"]):
            return True
        time.sleep(0.25)


def spend_of_shard_1():
    while (state := hashlib.sha256(b"\x14\x01" + owner + (source := os.urandom(32))).digest())[0] < 128:
        pass
    payload = os.urandom(32)
    signature = key.sign(b"keelstone/spend1" + bytes.fromhex(public["id"]) + state + payload)
    return dict(
        owner=owner.hex(), source=source.hex(), payload=payload.hex(), signature=signature.hex(), return_accepted=True
    )


def main():
    global public, key, owner
    if subprocess.run(
        [K, "init", "--dir", net, "--shards", "2", "--checkers", "1", "--base-port", os.environ["BASE_PORT"]],
        stdout=subprocess.DEVNULL,
    ).returncode:
        return 2, "init failed"
    public = json.load(open(net + "/network.json"))
    key = Ed25519PrivateKey.generate()
    owner = key.public_key().public_bytes_raw()
    for n in os.listdir(net):
        if n[-1].isdigit():
            start(n)
    if not ready(70):
        return 2, "never ready"
    victims = os.environ.get("VICTIMS", "").split() or [n for n in sorted(procs) if n.startswith("checker")][:3]
    if os.environ.get("CONTROL") == "1":
        victims = victims[:2]
    time.sleep(3)
    answers, threads = [], []

    def newest():
        return int(call("GetRound").get("round", 0))

    first = newest()
    while newest() == first:
        time.sleep(0.01)
    for i in range(60):  # 20 spends a second, all for shard 1; the crash comes in the middle of a round
        threads.append(threading.Thread(target=lambda s=spend_of_shard_1(): answers.append(call("Spend", s))))
        threads[-1].start()
        time.sleep(0.05)
        if i == 47:
            for n in victims:
                procs[n].kill()
    for t in threads:
        t.join()
    accepted = [a for a in answers if a.get("outcome") == "OUTCOME_ACCEPTED"]
    if not accepted:
        return 2, "nothing was accepted"
    print(
        len(accepted),
        "accepted by round",
        newest(),
        "with deadlines up to",
        max(int(a["acceptance"]["deadline"]) for a in accepted),
        "; killed",
        *victims,
    )
    time.sleep(20)
    s = call("Status")
    print("20 s later: round", s["latest"]["round"], "; down:", *[n["name"] for n in s["nodes"] if not n["up"]])
    for n in victims:
        procs[n].wait()
        start(n)
    if not ready(40):
        return 2, "not ready again"
    time.sleep(4)
    found = [(call("Lookup", {"state_id": a["state_id"]}), int(a["acceptance"]["deadline"])) for a in accepted]
    expired = [
        a for a, deadline in found if a.get("outcome") == "OUTCOME_UNSPENT" and int(a["as_of_round"]) >= deadline
    ]
    if expired:
        return 1, f"BUG: {len(expired)} of {len(accepted)} accepted spends expired, and their shard was never down"
    return (
        (0, f"OK: all {len(accepted)} were certified")
        if all(a.get("outcome") == "OUTCOME_SPENT" for a, _ in found)
        else (2, "no verdict")
    )


try:
    code, verdict = main()
finally:
    for p in procs.values():
        p.kill()
        p.wait()
    shutil.rmtree(top)
print(verdict)
sys.exit(code)
