"""Behind the shipped deploy/proxy/nginx.conf, one malformed request with no token takes every gateway out of service
for two seconds or more. It is a WebSocket upgrade that has a body. A gateway hangs up on it with no reply, nginx counts
that as the gateway's failure and tries it on the next, and then has "no live upstreams" for anyone.
Here it is sent about 25 times a second, half of what an address with no token may, and honest spends with a token run beside it.
CONTROL=1 sends the same upgrade with no body.
It takes nginx from $NGINX or the PATH."""

import collections
import json
import os
import shutil
import socket
import ssl
import subprocess
import threading
import time

from harness.sdk import BASE, CONTROL, FILE, NET, SRC, TOP, CannotRun, K, keelstone, network, ready, run, spawn


def nginx():
    found = os.environ.get("NGINX") or shutil.which("nginx")
    if found:
        return found
    raise CannotRun("it needs nginx")


def prepare():
    """TLS, trusted_proxies and a token, as docs/operating.md#behind-a-proxy says."""
    subprocess.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out ca.pem -days 2 -subj /CN=test"
        " -addext subjectAltName=DNS:api.example.org,IP:127.0.0.1 && cat ca.pem key.pem > public.pem",
        shell=True,
        cwd=TOP,
        capture_output=True,
        check=True,
    )
    os.environ["KEELSTONE_TOKEN"] = keelstone("token", "add", "--dir", NET, "till")[1]["token"]
    for g in ("gateway-0", "gateway-1"):
        shutil.copy(TOP + "/ca.pem", f"{NET}/{g}/tls.crt")
        shutil.copy(TOP + "/key.pem", f"{NET}/{g}/tls.key")
        c = json.load(open(f"{NET}/{g}/config.json"))
        c["trusted_proxies"] = ["127.0.0.1/32"]
        json.dump(c, open(f"{NET}/{g}/config.json", "w"))
    n = json.load(open(FILE))
    n["ca"] = open(TOP + "/ca.pem").read()
    n["gateways"] = [u.replace("http:", "https:") for u in n["gateways"]]
    json.dump(n, open(FILE, "w"))


def main():
    network("--gateways", 2, "--replicas", 1, before_start=prepare)
    port = BASE + 150
    text = open(SRC + "/deploy/proxy/nginx.conf").read()  # only its paths and addresses are changed
    for a, b in (
        ("/etc/keelstone", TOP),
        ("listen 443", f"listen 127.0.0.1:{port}"),
        ("edge1.internal:7400", f"127.0.0.1:{BASE}"),
        ("edge2.internal:7401", f"127.0.0.1:{BASE + 1}"),
    ):
        text = text.replace(a, b)
    temp = "".join(f"{kind}_temp_path {TOP}/temp;" for kind in "client_body proxy fastcgi uwsgi scgi".split())
    open(TOP + "/nginx.conf", "w").write(
        f"daemon off; master_process off; pid {TOP}/nginx.pid; events {{}} http {{ access_log off; {temp}\n{text}}}"
    )
    spawn(nginx(), "-e", "stderr", "-p", TOP, "-c", TOP + "/nginx.conf", stderr=open(TOP + "/nginx.log", "w"))
    time.sleep(1)
    keelstone("keygen", "--out", TOP + "/owner.key")

    def spends(count):
        started = []
        for _ in range(count):
            started.append(
                spawn(
                    K,
                    "spend",
                    "--network",
                    FILE,
                    "--gateway",
                    f"https://127.0.0.1:{port}",
                    "--key",
                    TOP + "/owner.key",
                    "--json",
                    "--source",
                    os.urandom(32).hex(),
                    "--payload",
                    os.urandom(32).hex(),
                    stdout=subprocess.PIPE,
                    text=True,
                )
            )
            time.sleep(0.5)
        return collections.Counter(json.loads(p.communicate(timeout=40)[0]).get("outcome", "error") for p in started)

    before = spends(3)
    print("before:", dict(before), flush=True)
    if before["certified"] != 3:
        raise CannotRun("spends fail through the proxy")
    request = (
        b"GET /keelstone.v1.Gateway/Exchange HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: upgrade\r\nSec-WebSocket-Version: 13\r\n"
        b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: keelstone.v1\r\n"
        + (b"\r\n" if CONTROL else b"Content-Length: 5\r\n\r\nhello")
    )
    context, stop, replies = (
        ssl.create_default_context(cafile=TOP + "/ca.pem"),
        threading.Event(),
        collections.Counter(),
    )

    def stranger():
        while not stop.is_set():
            try:
                with context.wrap_socket(
                    socket.create_connection(("127.0.0.1", port), 3, ("127.0.0.9", 0)), server_hostname="127.0.0.1"
                ) as s:
                    s.sendall(request)
                    replies[s.recv(12).decode()] += 1
            except OSError as e:
                replies[type(e).__name__] += 1
            stop.wait(0.03)

    thread = threading.Thread(target=stranger, daemon=True)
    thread.start()
    time.sleep(1)
    during = spends(20)
    stop.set()
    thread.join()
    log = open(TOP + "/nginx.log").read()
    print(
        "beside the stranger's",
        dict(replies),
        "honest spends were",
        dict(during),
        "| no live upstreams:",
        log.count("no live upstreams"),
    )
    print(*[line[20:130] for line in log.splitlines()[:3]], sep="\n")
    ready()
    failed = 20 - during["certified"]
    return failed > 2, f"{failed} of 20 honest spends got no proof, with both gateways healthy"


run(main)
