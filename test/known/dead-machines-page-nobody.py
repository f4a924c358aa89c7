"""The default way to monitor (docs/operating.md): admin ports on loopback, a Prometheus agent on each machine with
deploy/prometheus/agent.yml, and a server with prometheus.yml and alerts.yml. The gateway's machine dies, and its agent
with it, so no client is served. Some alert of severity `page` should fire.
CONTROL=1 kills only the gateway, and leaves its agent. It needs `prometheus` on the PATH, and a checkout in $SRC.
The server's lookback is cut from 5 minutes to 45 s, so that the run also covers what follows it. LOOKBACK=5m WATCH=480 gives the default."""

import json
import os
import shutil
import subprocess
import time

from harness.deployment import BASE, CONTROL, CannotRun, K, kill, must, run, say, spawn, top, until, web


def main():
    source = os.environ.get("SRC", "") + "/deploy/prometheus/"
    if not shutil.which("prometheus") or not os.path.exists(source):
        raise CannotRun("it needs prometheus on the PATH, and $SRC")
    net, server = top + "/net", f"127.0.0.1:{BASE + 100}"
    must("init", "--dir", net, "--archive", top + "/archive", "--base-port", BASE)
    names = sorted(n for n in os.listdir(net) if n.split("-")[0] in ("certifier", "aggregator", "gateway"))
    for n in names:
        spawn(n, K, "node", f"{net}/{n}")
    targets = json.loads(must("targets", "--dir", net))

    def prometheus(name, config, own_targets, *flags):
        folder = f"{top}/{name}"
        os.mkdir(folder)
        shutil.copy(source + "alerts.yml", folder)
        open(f"{folder}/{config}", "w").write(open(source + config).read().replace("prometheus.example:9090", server))
        json.dump(own_targets, open(folder + "/keelstone-targets.json", "w"))
        spawn(name, "prometheus", f"--config.file={folder}/{config}", *flags)

    prometheus(
        "server",
        "prometheus.yml",
        [],
        "--web.enable-remote-write-receiver",
        "--web.listen-address=" + server,
        f"--storage.tsdb.path={top}/server/data",
        "--query.lookback-delta=" + os.environ.get("LOOKBACK", "45s"),
    )
    old = "version 2." in subprocess.run(["prometheus", "--version"], capture_output=True, text=True).stdout
    for i, name in enumerate(["inner-agent", "edge-agent"]):
        prometheus(
            name,
            "agent.yml",
            [t for t in targets if (t["labels"]["role"] == "gateway") == (name == "edge-agent")],
            "--enable-feature=agent" if old else "--agent",
            f"--web.listen-address=127.0.0.1:{BASE + 101 + i}",
            f"--storage.agent.path={top}/{name}/data",
        )

    def api(path):
        try:
            return json.load(web.open(f"http://{server}/api/v1/{path}", timeout=5))["data"]
        except OSError:
            return {}

    def firing():
        return {
            (a["labels"]["alertname"], a["labels"]["severity"])
            for a in api("alerts").get("alerts", [])
            if a["state"] == "firing"
        }

    if not until(lambda: len(api("query?query=keelstone_node_ready==1").get("result", [])) == len(names), 50):
        raise CannotRun("the server never saw every node ready")
    time.sleep(5)
    if firing():
        raise CannotRun(f"alerts fire before the fault: {firing()}")

    kill("gateway-0", *([] if CONTROL else ["edge-agent"]))
    began, seen = time.time(), set()
    say("killed the only gateway" + ("" if CONTROL else ", and its machine's agent"))
    while time.time() < began + float(os.environ.get("WATCH", 135)):
        for alert in sorted(firing() - seen):
            say("firing:", *alert)
            seen.add(alert)
        if any(severity == "page" for _, severity in seen):
            return 0, f"OK: paged after {time.time() - began:.0f} s"
        time.sleep(2)
    return (
        1,
        f"BUG: no client has been served for {time.time() - began:.0f} s, and nothing pages; fired: {sorted(seen)}",
    )


run(main)
