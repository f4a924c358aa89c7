"""manifests.sh gives each gateway a volume of 2Gi, and KeelstoneDiskFilling fires under 2 GiB free.
A new gateway runs with its data on an empty ext4 volume of the size in its manifest, under a real Prometheus with the shipped rules.
The alert should not be raised. CONTROL=1 gives manifests.sh DISK=4Gi. It needs root, prometheus, jq, mkfs.ext4 and $SRC."""

import json
import os
import re
import shutil
import subprocess
import time

from harness.deployment import (
    BASE,
    CONTROL,
    ENV,
    CannotRun,
    K,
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
    web,
)


def main():
    deploy = os.environ.get("SRC", "") + "/deploy/"
    if not shutil.which("prometheus") or not os.path.exists(deploy):
        raise CannotRun("it needs prometheus on the PATH, and $SRC")
    os.chdir(top)
    open("hosts.txt", "w").write("all.keelstone.svc\n")
    must("init", "--dir", "pods", "--hosts", "hosts.txt", "--archive", "none", "--admin-on", "all")
    manifest = subprocess.check_output(
        [deploy + "kubernetes/manifests.sh", "image", "pods/all.keelstone.svc/gateway-0"],
        text=True,
        env=dict(ENV, DISK="4Gi" * CONTROL),
    )
    size = int(re.search(r"storage: (\d+)Gi", manifest)[1])
    say(f"the gateway's volume is {size}Gi")
    must("init", "--dir", "net", "--base-port", BASE)
    sh("truncate", "-s", f"{size}G", "volume")
    sh("mkfs.ext4", "-q", "-m0", "volume")
    sh("mount", "-o", "loop", "volume", "net/gateway-0/data")
    undo.append(lambda: subprocess.run(["umount", top + "/net/gateway-0/data"]))
    spawn("gateway-0", K, "node", "net/gateway-0")
    time.sleep(3)
    for name in "prometheus.yml", "alerts.yml":
        shutil.copy(deploy + "prometheus/" + name, ".")
    json.dump(
        [t for t in json.loads(must("targets", "--dir", "net")) if t["labels"]["node"] == "gateway-0"],
        open("keelstone-targets.json", "w"),
    )
    spawn(
        "prometheus",
        "prometheus",
        "--config.file=prometheus.yml",
        f"--storage.tsdb.path={top}/samples",
        f"--web.listen-address=127.0.0.1:{BASE + 100}",
    )

    def api(path):
        try:
            return json.load(web.open(f"http://127.0.0.1:{BASE + 100}/api/v1/{path}", timeout=5))["data"]
        except OSError:
            return {}

    if not until(lambda: api("query?query=keelstone_node_disk_free_bytes").get("result"), 60):
        raise CannotRun("nothing was scraped")
    say(f"free: {metric('net/gateway-0', 'keelstone_node_disk_free_bytes') / 2**30:.2f} GiB")

    def raised():
        return [
            a
            for a in api("alerts")["alerts"]
            if a["labels"]["alertname"] == "KeelstoneDiskFilling" and float(a["value"]) > 0
        ]  # not by its forecast

    if until(raised, 20):
        return 1, f"BUG: on a new, empty volume KeelstoneDiskFilling is {raised()[0]['state']}, and can never clear"
    return 0, "OK: no alert about the disk"


private("--mount")
run(main)
