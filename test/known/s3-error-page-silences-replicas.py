"""A network with an S3 archive is stopped and started again while the S3 server is down, and the proxy in front of it
answers 503 with an error page in Latin-1. `status` should show that each replica is up, and waits for the archive.
CONTROL=1 serves the same page in UTF-8. PAGE=long serves valid UTF-8 of over 1,024 bytes, which the S3 library cuts within a character."""

import http.server
import os
import re
import shutil
import threading
import time

from harness.deployment import (
    BASE,
    CONTROL,
    ENV,
    CannotRun,
    K,
    kill,
    ks,
    metric,
    must,
    procs,
    run,
    say,
    spawn,
    top,
    until,
    web,
)


def main():
    if not shutil.which("minio"):
        raise CannotRun("it needs minio on the PATH")
    net, port = top + "/net", BASE + 100
    ENV.update(
        AWS_ACCESS_KEY_ID="madeupuser",
        AWS_SECRET_ACCESS_KEY="madeupsecret",
        MINIO_ROOT_USER="madeupuser",
        MINIO_ROOT_PASSWORD="madeupsecret",
        MINIO_BROWSER="off",
        MINIO_UPDATE="off",
        HOME=top,
    )
    os.makedirs(top + "/s3/vouchers")
    spawn("minio", "minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", top + "/s3")

    def serves():
        try:
            return web.open(f"http://127.0.0.1:{port}/minio/health/cluster", timeout=2).status == 200
        except OSError:
            return False

    if not until(serves, 40):
        raise CannotRun("minio did not start")
    must(
        "init",
        "--dir",
        net,
        "--base-port",
        BASE,
        "--archive",
        f"s3://vouchers/archive?region=us-east-1&endpoint=http://127.0.0.1:{port}",
    )
    names = sorted(n for n in os.listdir(net) if n.split("-")[0] in ("certifier", "aggregator", "gateway"))

    def status():
        return ks("status", "--network", net + "/network.json", "--timeout", "5s")[1]

    for n in names:
        spawn(n, K, "node", f"{net}/{n}")
    if not until(lambda: re.search(r"archive +current", status()), 90):
        raise CannotRun("never ready")
    kill(*procs)

    page = "<html><body><h1>Dienst vorübergehend nicht verfügbar</h1></body></html>".encode(
        "utf-8" if CONTROL else "latin-1"
    )
    if os.environ.get("PAGE") == "long" and not CONTROL:
        page = ("<html><body>" + "サービスは一時的に利用できません。" * 30 + "</body></html>").encode()

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(s):
            s.send_response(503)
            s.send_header("Content-Length", len(page))
            s.end_headers()
            s.wfile.write(page)

        def log_message(*a):
            pass

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Proxy).serve_forever, daemon=True
    ).start()
    for n in names:
        spawn(n, K, "node", f"{net}/{n}")
    if not until(
        lambda: (
            "503" in open(net + "/aggregator-0-0/log").read().rsplit('"starting"', 1)[1]
            or "<html>" in open(net + "/aggregator-0-0/log").read()
        ),
        40,
    ):
        raise CannotRun("the replicas never met the error page")
    time.sleep(5)
    lines = [" ".join(line.split()) for line in status().splitlines() if line.strip().startswith("aggregator")]
    for line in lines:
        say(line[:200])
    hangups = metric(net + "/gateway-0", 'keelstone_transport_rejected_connections_total{reason="message"}')
    for line in [line for line in open(net + "/gateway-0/log") if "hung up on a peer" in line][-1:]:
        say(line.strip())
    if hangups or not all("archive" in line for line in lines):
        return (
            1,
            f"BUG: running replicas are not shown as waiting for the archive, and the gateway has hung up on them {hangups:.0f} times as misbehaving",
        )
    return 0, "OK: status shows what each replica waits for"


run(main)
