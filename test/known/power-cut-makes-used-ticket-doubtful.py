"""A rescan or a copy should be *used*. A gate admits a ticket, and loses power 2 s later, idle (ext4; the cut is a copy of the disk
image; needs root). The unlink of the .taken file was never synced, so that ticket, or a copy, is doubtful at every scan.
CONTROL=1 lets the file system write back before the cut."""

import os
import shutil
import subprocess
import time

from harness.gate import CONTROL, SDKS, Net, Turnstile, need, own_mounts, run, say, sh, tmp


def test():
    own_mounts()
    net = Net("--replicas", 1).up()
    wrong = []
    for sdk in SDKS:
        at, disk = tmp("mnt-" + sdk), tmp(sdk + ".img")
        os.mkdir(at)
        sh("truncate", "-s", "16M", disk)
        sh("mkfs.ext4", "-qF", disk)
        try:
            sh("mount", "-o", "loop", disk, at)
            gate = Turnstile(sdk, net, at + "/scans")
            need(gate.scan(sdk) == "admit", "not admitted")
            time.sleep(2)
            if CONTROL:
                sh("sync", "-f", at)
            shutil.copy(disk, disk + ".cut")
            gate.kill()
            gate.p.wait()
            sh("umount", at)
            sh("mount", "-o", "loop", disk + ".cut", at)
            gate = Turnstile(sdk, net, at + "/scans")
            verdicts = [gate.scan(sdk) for _ in range(2)]
            gate.kill()
            gate.p.wait()
        finally:
            subprocess.run(["umount", at], capture_output=True)
        say(sdk, "admit, power cut, then:", verdicts)
        if verdicts != ["used"] * 2:
            wrong.append(sdk)
    return bool(wrong), f"an admitted ticket is not called used by: {wrong}" if wrong else "it is used"


run(test)
