"""Two certifiers' disks have 10 MB left (LEFT_MB), on a network with an archive. They attest no spends, yet they are ready, and
`status --require all` passes. The operator stops a third, by the manual. Right: the guard refuses, or spends are certified.
Afterwards the room is given back. Needs the right to mount. CONTROL=1 fills no disk."""

import collections
import os
import shutil
import signal
import subprocess
import sys
import time

from harness.clients import CONTROL, K, Net, Spend, call, own_network_namespace, run, say, tmp

if os.environ.get("KS_OWN_MOUNTS") != "1":
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, KS_OWN_MOUNTS="1"))
own_network_namespace()


def test():
    net = Net("--gateways", 1, "--archive", tmp("archive"))
    full = ["certifier-0", "certifier-1"]
    left = int(os.environ.get("LEFT_MB", 10)) << 20

    def spends():
        return dict(
            collections.Counter(
                a.get("outcome", "?") + " " + a.get("failure", {}).get("message", "")
                for a in [call("Spend", Spend().json(net)) for _ in range(4)]
            )
        )

    try:
        for n in full:
            os.mkdir(d := tmp("disk-" + n))
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", d], check=True)
            os.makedirs(f"{net.dir}/{n}/data", exist_ok=True)
            shutil.move(f"{net.dir}/{n}/data", d + "/data")
            os.symlink(d + "/data", f"{net.dir}/{n}/data")
        net.up()
        say("at first:", spends())
        for n in [] if CONTROL else full:
            subprocess.run(
                ["fallocate", "-l", str(shutil.disk_usage(tmp("disk-" + n)).free - left), tmp(f"disk-{n}/other")],
                check=True,
            )
        time.sleep(12)
        say("two disks filled:", spends(), [n for n in net.status()["nodes"] if n["name"] in full])
        guard = subprocess.run([K, "status", "--network", net.file, "--require", "all"], capture_output=True, text=True)
        say("status --require all: exit", guard.returncode, guard.stderr)
        if not guard.returncode:
            net.signal(signal.SIGTERM, "certifier-6")
            time.sleep(8)
            told = spends()
            say("one certifier stopped:", told)
        for n in [] if CONTROL else full:
            os.remove(tmp(f"disk-{n}/other"))
        time.sleep(5)
        say("with room again:", spends(), [(n["name"], n["ready"]) for n in net.status()["nodes"] if n["name"] in full])
        if guard.returncode:
            return False, "the guard forbids the restart"
        bug = not any("CERTIFIED" in t for t in told)
        return (
            bug,
            "every node was ready and the guard passed, but with one certifier stopped no spend is certified"
            if bug
            else "the network goes on",
        )
    finally:
        for n in full:
            subprocess.run(["umount", "-l", tmp("disk-" + n)])


run(test)
