"""`backup` of a stopped node to another disk fails if the node's own disk is full, or has gone read-only, because
it must write the pid file. `check` calls the same folder intact. The runbook's last resort for a lost shard is
a backup of an old replica's disk.

Needs root, for a tmpfs in a private mount namespace. CONTROL=1: the disk has room and is writable."""

import os
import shutil
import subprocess
import sys

from harness.commands import CONTROL, NET, PORT, TOP, CannotRun, finish, ks, procs, spend, start_all, stop, undo

if os.environ.get("OWN_MOUNTS") != "1":
    if os.system("unshare -m true"):
        print("COULD NOT RUN: no mount namespace")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))


def main():
    ks("init", "--dir", NET, "--base-port", PORT, must=True)
    start_all()
    if spend(1, 2) != "certified":
        raise CannotRun("the spend failed")
    stop(*list(procs))
    disk = TOP + "/disk"
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "disk", disk], check=True)
    undo.append(lambda: subprocess.run(["umount", disk]))
    folder = shutil.copytree(NET + "/aggregator-0-1", disk + "/aggregator-0-1")
    failed = []
    for fault in ("full", "read-only"):
        if not CONTROL and fault == "full":
            subprocess.run(f"cat /dev/zero > '{disk}/filler'", shell=True, stderr=subprocess.DEVNULL)
        if not CONTROL and fault == "read-only":
            os.remove(disk + "/filler")
            subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
        if ks("check", folder, quiet=True).returncode:
            raise CannotRun("check does not call the folder intact")
        if ks("backup", folder, "--out", f"{TOP}/{fault}.backup").returncode:
            failed.append(fault)
    if failed:
        return True, "an intact folder cannot be backed up from a disk that is " + " or ".join(failed)
    return False, "both backups were written"


finish(main)
