"""Shard 0's leader lies (sequencer.two-roots), and two certifiers sign anything. Its empty rival rounds are certified, and use up
the deadlines of spends that an honest, healthy shard 2 has accepted. CONTROL=1 leaves the sequencer honest.
Needs root, unshare, Python's cryptography, and $SRC to build with -tags faults (or $KEELSTONE_FAULTS)."""

import collections
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

if not os.environ.get("OWN_NET"):
    os.execvpe(
        "unshare",
        ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv],
        dict(os.environ, OWN_NET="1", PATH=os.environ["PATH"] + ":/usr/sbin"),
    )
top = tempfile.mkdtemp()
net = top + "/net"
K = os.environ.get("KEELSTONE_FAULTS", top + "/keelstone")
procs, cfg = {}, {}
signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))


def http(address, path, method="GET", body=None):
    q = urllib.request.Request(f"http://{address}{path}", body, {"Content-Type": "application/json"}, method=method)
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(q, timeout=35).read().decode() or " "
    except OSError:
        return ""


def admin(n, *a):
    return http(cfg[n]["admin_listen"], *a)


def call(name, body={}):
    return json.loads(
        http(cfg["gateway-0"]["client_listen"], "/keelstone.v1.Gateway/" + name, "POST", json.dumps(body).encode())
        or "{}"
    )


def main():
    if (
        not os.path.exists(K)
        and subprocess.run(
            ["go", "build", "-tags", "faults", "-o", K, "./cmd/keelstone"], cwd=os.environ["SRC"]
        ).returncode
    ):
        return 2, "no build"
    if subprocess.run(
        [
            K,
            "init",
            "--dir",
            net,
            "--shards",
            "3",
            "--gateways",
            "1",
            "--checkers",
            "1",
            "--base-port",
            os.environ.get("BASE_PORT", "20000"),
        ],
        stdout=subprocess.DEVNULL,
    ).returncode:
        return 2, "init failed"
    cfg.update({n: json.load(open(f"{net}/{n}/config.json")) for n in sorted(os.listdir(net)) if n[-1].isdigit()})
    network = bytes.fromhex(json.load(open(net + "/network.json"))["id"])
    key = Ed25519PrivateKey.generate()
    owner = key.public_key().public_bytes_raw()
    for n in cfg:
        procs[n] = subprocess.Popen(
            [K, "node", f"{net}/{n}"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env=dict(os.environ, GOMAXPROCS="2"),
        )
    end = time.time() + 90
    while not all(admin(n, "/readyz") for n in cfg):
        if time.time() > end:
            return 2, "never ready"
        time.sleep(0.3)
    lies = [(f"certifier-{i}", "certifier.sign-anything") for i in (1, 3)] + [
        (f"aggregator-0-{i}", "sequencer.two-roots") for i in range(3) if os.environ.get("CONTROL") != "1"
    ]
    if not all(admin(n, "/faults/" + lie, "PUT") for n, lie in lies):
        return 2, "no fault controls"
    accepted = []
    for _ in range(20):
        while (state := hashlib.sha256(b"\x14\x01" + owner + (source := os.urandom(32))).digest())[0] < 171:
            pass
        payload = os.urandom(32)
        a = call(
            "Spend",
            dict(
                owner=owner.hex(),
                source=source.hex(),
                payload=payload.hex(),
                signature=key.sign(b"keelstone/spend1" + network + state + payload).hex(),
                return_accepted=True,
            ),
        )
        if a.get("acceptance"):
            accepted.append(a)
    if not accepted:
        return 2, "nothing was accepted"
    deadline, end = max(int(a["acceptance"]["deadline"]) for a in accepted), time.time() + 120
    while int(call("GetRound").get("round", 0)) < deadline:
        if time.time() > end:
            return 0, "OK: rounds are held up, and no deadline has passed"
        time.sleep(0.5)
    found = collections.Counter(
        call("Lookup", {"state_id": a["state_id"], "min_round": deadline}).get("outcome") for a in accepted
    )
    print("at round", deadline, dict(found))
    if found["OUTCOME_UNSPENT"]:
        return (
            1,
            f"BUG: {found['OUTCOME_UNSPENT']} of {len(accepted)} spends of shard 2 expired, and that shard was neither down nor lying",
        )
    return (0, "OK: all were certified") if found["OUTCOME_SPENT"] == len(accepted) else (2, "no verdict")


try:
    code, verdict = main()
finally:
    for p in procs.values():
        p.kill()
        p.wait()
    shutil.rmtree(top)
print(verdict)
sys.exit(code)
