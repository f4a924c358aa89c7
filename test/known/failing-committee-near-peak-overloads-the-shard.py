"""A slow and failing committee, near the peak load. Certification takes 1.5 s, and now and then fails for 2 s,
while some clients retry and poll. Every replica stays up. So no accepted spend may expire or reach its deadline with no
proof, which the gateways count as unknown. Under 0.1% may be refused as overloaded; no quorum is right during a spell.
Needs 32 otherwise idle cores and 25 GB of disk. CONTROL=1 leaves the spells out. RATE sets the spends a second."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

K, BASE, CONTROL = os.environ["KEELSTONE"], os.environ["BASE_PORT"], os.environ.get("CONTROL") == "1"
RATE, LENGTH = os.environ.get("RATE", "120000"), 130
SPELLS, STILL = (20, 55, 90), 2  # when three certifiers stand still, and for how many seconds
top = tempfile.mkdtemp(prefix="ks-")
net, procs = top + "/net", []


def spawn(*args, **kw):
    procs.append(subprocess.Popen([K, *args], start_new_session=True, **kw))
    return procs[-1]


def unknown(gateway):
    admin = json.load(open(gateway + "/config.json"))["admin_listen"]
    metrics = (
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{admin}/metrics").read().decode()
    )
    return int(float(re.search(r'keelstone_gateway_spends_total{outcome="unknown"} (.*)', metrics)[1]))


def main():
    log = open(top + "/up.log", "w+")
    up = spawn(
        "up",
        "--dir",
        net,
        "--base-port",
        BASE,
        "--leaves",
        "100000000",
        "--gateways",
        "3",
        "--memory-cap",
        "2GiB",
        "--certify-delay",
        "1.5s",
        stdout=log,
        stderr=log,
    )
    while not any(line.startswith("ready") for line in open(log.name)):
        if up.poll() is not None:
            return 2, "COULD NOT RUN: " + open(log.name).read()[-200:]
        time.sleep(0.5)
    os.sync()  # so that writing the first leaves out does not fall in the run
    start = int(time.time()) + 10
    bench = spawn(
        "bench",
        "--network",
        net + "/network.json",
        "--rate",
        RATE,
        "--duration",
        f"{LENGTH}s",
        "--connections",
        "4000",
        "--start",
        str(start),
        "--timeout",
        "60s",
        "--unruly",
        "0.2",
        "--unruly-habits",
        "retry,poll",
        "--json",
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        env={**os.environ, "GOMAXPROCS": "16"},
    )
    pids = [int(open(f"{net}/certifier-{seat}/pid").read()) for seat in range(3)]
    for at in () if CONTROL else SPELLS:
        time.sleep(max(0, start + at - time.time()))
        for sign in signal.SIGSTOP, signal.SIGCONT:
            for pid in pids:
                os.kill(pid, sign)
            time.sleep(STILL)
    report = json.load(bench.stdout)
    seconds = report["seconds"]
    print("refused by five seconds:", [sum(s["refused"] for s in seconds[i : i + 5]) for i in range(0, LENGTH, 5)])
    print(
        {key: report.get(key) for key in ("offered", "certified", "expired", "unknown", "refused", "wrong", "refusals")}
    )
    if sum(s["refused"] for s in seconds[: SPELLS[0] - 5]) > int(RATE) / 100:
        return 2, "COULD NOT RUN: this machine does not carry the load even before a spell"
    overloaded = report["refusals"].get("overloaded", 0)
    late = sum(unknown(f"{net}/gateway-{i}") for i in range(3))
    bug = bool(report["expired"] or report["wrong"] or late or overloaded > report["offered"] / 1000)
    return (
        int(bug),
        f"{'BUG' if bug else 'OK'}: {report['expired']} expired, {late} unknown at the gateways, {overloaded} refused as overloaded",
    )


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    code, verdict = main()
finally:
    for p in procs:
        if p.poll() is None:
            os.killpg(p.pid, signal.SIGCONT)
            p.terminate()
            p.wait()
    shutil.rmtree(top, ignore_errors=True)
print(verdict)
sys.exit(code)
