"""A local network of real processes, and a plain HTTP/JSON and WebSocket client."""

import base64
import hashlib
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

K = os.environ["KEELSTONE"]
BASE = int(os.environ.get("BASE_PORT", "16000"))
CONTROL = os.environ.get("CONTROL") == "1"
API = "/keelstone.v1.Gateway/"


class Net:
    def __init__(s, *flags):
        s.top = tempfile.mkdtemp(prefix="ks-")
        s.dir = s.top + "/net"
        s.p = {}
        s.others = []
        s.file = s.dir + "/network.json"
        s.cli("init", "--dir", s.dir, "--base-port", BASE, *flags)
        s.id = json.load(open(s.file))["id"]

    def cli(s, *args):
        return json.loads(
            subprocess.run([K, *map(str, args), "--json"], check=True, capture_output=True, text=True).stdout
        )

    def names(s):
        return sorted(n for n in os.listdir(s.dir) if n != "operator" and os.path.exists(f"{s.dir}/{n}/config.json"))

    def config(s, n):
        return json.load(open(f"{s.dir}/{n}/config.json"))

    def start(s, n, **options):
        s.p[n] = subprocess.Popen(
            [K, "node", f"{s.dir}/{n}"],
            stdout=subprocess.DEVNULL,
            stderr=open(f"{s.dir}/{n}.err", "a"),
            env=dict(os.environ, GOMAXPROCS="2"),
            **options,
        )

    def status(s):
        try:
            return s.cli("status", "--network", s.file, "--timeout", "3s")
        except (subprocess.CalledProcessError, ValueError):
            return {}

    def up(s, wait=60):
        for n in s.names():
            if n not in s.p:
                s.start(n)
        end = time.time() + wait
        while time.time() < end:
            st = s.status()
            if st.get("nodes") and all(n["ready"] for n in st["nodes"]) and not st["paused"]:
                return
            time.sleep(0.3)
        raise RuntimeError("the network never became ready")

    def metric(s, n, name):
        c = http.client.HTTPConnection(s.config(n)["admin_listen"], timeout=5)
        c.request("GET", "/metrics")
        return sum(
            float(row.rsplit(" ", 1)[1])
            for row in c.getresponse().read().decode().splitlines()
            if row.startswith(name + " ") or row.startswith(name + "{")
        )

    def close(s):
        for p in list(s.p.values()) + s.others:
            if p.poll() is None:
                p.kill()
            p.wait()
        shutil.rmtree(s.top, ignore_errors=True)


def run(test, *flags):
    """test(net) returns (whether the bug showed, a line that says why)."""
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    net = None
    try:
        net = Net(*flags)
        bug, why = test(net)
        code, line = (1, "BUG: " + why) if bug else (0, "OK: " + why)
    except Exception as e:
        traceback.print_exc()
        code, line = 2, f"COULD NOT RUN: {e}"
    finally:
        if net:
            net.close()
    print(f"{line} (load average {os.getloadavg()[0]:.0f})", flush=True)
    sys.exit(code)


def call(name, body, token=None, port=BASE, timeout=40):
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    h = {"Content-Type": "application/json"}
    if token:
        h["Authorization"] = "Bearer " + token
    try:
        c.request("POST", API + name, json.dumps(body), h)
        r = c.getresponse()
        a = json.loads(r.read())
        a["http"] = r.status
        return a
    finally:
        c.close()


KEY = Ed25519PrivateKey.generate()
OWNER = KEY.public_key().public_bytes_raw()


def spend(network, source=None, payload=None, last=0):
    """Returns the state ID, the JSON request and the binary form of a new signed spend."""
    source, payload = source or os.urandom(32), payload or os.urandom(32)
    tail = struct.pack(">Q", last) if last else b""
    state = hashlib.sha256(b"\x14\x01" + OWNER + source).digest()
    sig = KEY.sign(
        (b"keelstone/spend2" if last else b"keelstone/spend1") + bytes.fromhex(network) + state + payload + tail
    )
    return (
        state.hex(),
        {
            "owner": OWNER.hex(),
            "source": source.hex(),
            "payload": payload.hex(),
            "signature": sig.hex(),
            "last_round": str(last),
        },
        (b"\2\1" if last else b"\1\1") + OWNER + source + payload + sig + tail,
    )


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, v):
    return varint(number << 3) + varint(v) if isinstance(v, int) else varint(number << 3 | 2) + varint(len(v)) + v


def fields(b):
    i = 0

    def number():
        nonlocal i
        n = shift = 0
        while True:
            n |= (b[i] & 127) << shift
            shift += 7
            i += 1
            if b[i - 1] < 128:
                return n

    while i < len(b):
        key = number()
        v = number()
        if key & 7 == 2:
            i += v
            v = b[i - v : i]
        yield key >> 3, v


OUTCOMES = "unspecified accepted certified conflict expired refused unknown spent unspent proof".split()


class Stream:
    """Exchange over a WebSocket. on(answer) gets {tag, outcome, round, message, busy}, and None at the end."""

    def __init__(s, on, token=None, port=BASE):
        s.s = socket.create_connection(("127.0.0.1", port))
        s.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        s.f = s.s.makefile("rb")
        s.on = on
        s.lock = threading.Lock()
        s.s.sendall(
            (
                f"GET {API}Exchange HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
                "Sec-WebSocket-Protocol: keelstone.v1\r\n"
                + (f"Authorization: Bearer {token}\r\n" if token else "")
                + "\r\n"
            ).encode()
        )
        line = s.f.readline()
        if b" 101 " not in line:
            s.s.close()
            raise ConnectionError(line.decode().strip())
        while s.f.readline().strip():
            pass
        threading.Thread(target=s.read, daemon=True).start()

    def frame(s, kind, b):
        with s.lock:
            s.s.sendall(
                bytes([128 | kind])
                + (bytes([128 | len(b)]) if len(b) < 126 else b"\xfe" + struct.pack(">H", len(b)))
                + b"\0\0\0\0"
                + b
            )

    def spends(s, tagged):
        s.frame(2, b"".join(field(1, field(1, t) + field(2, b)) for t, b in tagged))

    def lookups(s, tagged, min_round=0):
        s.frame(2, b"".join(field(1, field(1, t) + field(3, i) + field(4, min_round)) for t, i in tagged))

    def read(s):
        try:
            whole = b""
            while True:
                a, n = s.f.read(2)
                if n >= 126:
                    n = int.from_bytes(s.f.read(2 if n == 126 else 8), "big")
                b = s.f.read(n)
                if a & 15 == 9:
                    s.frame(10, b)
                if a & 15 > 2:
                    continue
                whole += b
                if a & 128:
                    for _, item in fields(whole):
                        x = dict(fields(item))
                        why = dict(fields(x.get(7, b"")))
                        s.on(
                            {
                                "tag": x.get(1, 0),
                                "outcome": OUTCOMES[x.get(2, 0)],
                                "round": x.get(3, 0),
                                "message": why.get(2, b"").decode(),
                                "busy": bool(why.get(5)),
                                "pending": bool(x.get(8)),
                            }
                        )
                    whole = b""
        except (OSError, ValueError):
            s.on(None)

    def close(s):
        try:
            s.s.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        s.s.close()


def watch_rounds(token, out):
    """Follows the newest round in a thread. out gets each round's number, and at the end the error as text."""

    def follow():
        try:
            c = http.client.HTTPConnection("127.0.0.1", BASE, timeout=60)
            c.request(
                "POST",
                API + "WatchRounds",
                b"\0\0\0\0\2{}",
                {"Content-Type": "application/connect+json", "Authorization": "Bearer " + token},
            )
            r = c.getresponse()
            while True:
                head = r.read(5)
                m = json.loads(r.read(int.from_bytes(head[1:], "big")))
                if head[0]:
                    return out.append(m.get("error", {}).get("code", "ended"))
                out.append(int(m["round"]))
        except (OSError, ValueError, http.client.HTTPException) as e:
            out.append(type(e).__name__)

    threading.Thread(target=follow, daemon=True).start()
