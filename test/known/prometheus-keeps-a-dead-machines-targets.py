"""If a machine that Prometheus asks for targets dies, alerts go on after its replica is repaired and it is removed.

Promise: Prometheus follows the roster by itself (docs/tasks/monitor.md).
Cause: it keeps the last list of a source that fails, and the shipped rules take every target for a node of the roster.
It needs prometheus. CONTROL=1 has that ask only machines that survive.
"""

import json
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

from harness.core import BASE, CONTROL, CannotRun
from harness.joined import main

ADDRESS = f"127.0.0.1:{BASE + 900}"


def ask(path):
    try:
        return json.load(urllib.request.urlopen(f"http://{ADDRESS}/api/v1/{path}", timeout=5))["data"]
    except OSError:
        return {}


def start_prometheus(net, sources):
    text = Path("deploy/prometheus/prometheus.yml").read_text()
    for number, m in enumerate(sources, 1):
        text = text.replace(f"db{number}.internal:7401", f"{m.host}:{m.first + 1}")
    Path(net.top, "prometheus.yml").write_text(text)
    shutil.copy("deploy/prometheus/alerts.yml", net.top)
    command = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        "--web.listen-address",
        ADDRESS,
    ]
    net.others.append(subprocess.Popen(command, cwd=net.top, stderr=subprocess.DEVNULL))
    net.need(lambda: {t["health"] for t in ask("targets").get("activeTargets", [])} == {"up"}, 40, "every target")


def test(net):
    if not shutil.which("prometheus"):
        raise CannotRun("it needs prometheus")
    net.deploy("--admin-on", "host", "--repair-after", "10s", roles=("certifier,gateway",) + ("aggregator",) * 3)
    dead, second, third = net.homes("aggregator")
    spare, replica = net.add(), dead.nodes("aggregator")[0]
    start_prometheus(net, (third if CONTROL else dead, second))
    net.kill_and_await_repair(dead, replica, spare)
    net.do("machine", "remove", dead.host)
    time.sleep(65)
    alerts = {(a["labels"]["alertname"], a["labels"].get("node", "")) for a in ask("alerts")["alerts"]}
    false = sorted(a for a in alerts if a == ("KeelstoneNodeDown", replica) or a[0] == "KeelstoneUnplannedChange")
    return bool(false), f"65 s after the removal, the false alerts are {false}"


main(test)
