"""A record now needs a data block, and the release's needed none. With the gate's disk full (ext4; needs root) the
release goes on admitting. Now every ticket is undecided, also one that is already spent to this gate, and each scan leaves a file.
CONTROL=1 leaves room on the disk."""

import os
import subprocess

from harness.gate import CONTROL, SDKS, Net, Turnstile, need, own_mounts, run, say, sh, tmp


def test():
    own_mounts()
    net = Net("--replicas", 1, "--round", "2s").up()
    shut = []
    for sdk in SDKS:
        at, disk = tmp("mnt-" + sdk), tmp(sdk + ".img")
        os.mkdir(at)
        sh("truncate", "-s", "16M", disk)
        sh("mkfs.ext4", "-qF", disk)
        try:
            sh("mount", "-o", "loop", disk, at)
            gate = Turnstile(sdk, net, at + "/scans")
            need(gate.scan(sdk + "-first") == "admit", "not admitted")
            need(gate.scan(sdk + "-open", 500) == "undecided", "no timeout")
            for _ in range(0 if CONTROL else 3):
                subprocess.run(
                    f"dd if=/dev/zero of={at}/log bs=1k oflag=append conv=notrunc; sync -f {at}",
                    shell=True,
                    capture_output=True,
                )
            verdicts = [gate.scan(sdk + t) for t in ("-open", "-1", "-2")]
            say(sdk, "three valid tickets:", verdicts, "files left:", len(os.listdir(gate.folder)))
            gate.kill()
            gate.p.wait()
        finally:
            subprocess.run(["umount", at], capture_output=True)
        if verdicts != ["admit"] * 3:
            shut.append(sdk)
    return bool(shut), f"a full disk shuts the gate of: {shut}" if shut else "all were admitted"


run(test)
