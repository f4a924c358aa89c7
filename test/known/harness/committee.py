"""A network whose certifiers and checkers are killed and replaced."""

import hashlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

K, CONTROL = os.environ["KEELSTONE"], os.environ.get("CONTROL") == "1"
top = tempfile.mkdtemp(prefix="ks-")
net = top + "/net"
procs = {}
others = []
t0 = time.time()


class CannotRun(Exception):
    pass


def say(*a):
    print("%6.1f" % (time.time() - t0), *a, flush=True)


def cli(*a, timeout=90):
    r = subprocess.run([K, *map(str, a)], capture_output=True, text=True, timeout=timeout)
    return r.returncode, r.stdout, r.stderr


def names(prefix=""):
    return sorted(
        n
        for n in os.listdir(net)
        if n.startswith(prefix) and n != "operator" and os.path.exists(f"{net}/{n}/config.json")
    )


def start(*ns):
    for n in ns:
        procs[n] = subprocess.Popen([K, "node", f"{net}/{n}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def kill(*ns):
    for n in ns:
        procs[n].kill()
    for n in ns:
        procs[n].wait()


def status():
    try:
        return json.loads(cli("status", "--network", net + "/network.json", "--json", "--timeout", "3s")[1])
    except ValueError:
        return {}


def until(test, wait):
    end = time.time() + wait
    while time.time() < end:
        if test():
            return True
        time.sleep(0.25)
    return False


def all_ready():
    s = status()
    return bool(s.get("nodes")) and not s["paused"] and all(n["ready"] for n in s["nodes"])


def begin(*flags):
    rc, _, err = cli("init", "--dir", net, "--base-port", os.environ["BASE_PORT"], *flags)
    if rc:
        raise CannotRun(err)
    start(*names())
    if not until(all_ready, 60):
        raise CannotRun("the network never became ready")


def call(method, body, timeout=40):
    c = http.client.HTTPConnection(
        urllib.parse.urlparse(json.load(open(net + "/network.json"))["gateways"][0]).netloc, timeout=timeout
    )
    try:
        c.request("POST", "/keelstone.v1.Gateway/" + method, json.dumps(body), {"Content-Type": "application/json"})
        return json.loads(c.getresponse().read())
    finally:
        c.close()


def new_spend(wanted=lambda state_id: True):
    key = Ed25519PrivateKey.generate()
    owner = key.public_key().public_bytes_raw()
    while True:
        source = os.urandom(32)
        state = hashlib.sha256(b"\x14\x01" + owner + source).digest()
        if wanted(state):
            break
    payload = os.urandom(32)
    network = bytes.fromhex(json.load(open(net + "/network.json"))["id"])
    return state.hex(), {
        "owner": owner.hex(),
        "source": source.hex(),
        "payload": payload.hex(),
        "signature": key.sign(b"keelstone/spend1" + network + state + payload).hex(),
    }


def finish(main):
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try:
        code, verdict = main()
    except Exception as e:
        code, verdict = 2, f"COULD NOT RUN: {e!r}"
    finally:
        for p in [*procs.values(), *others]:
            if p.poll() is None:
                p.kill()
                p.wait()
        shutil.rmtree(top, ignore_errors=True)
    print(verdict)
    sys.exit(code)
