"""Nothing checks a record's secret, and another secret names another receipt, which is unspent. So a restored record that is
empty admits again. Two ways to get one: (a) the backup reads the record between its creation and its write (the script copies
in a loop, and keeps the first copy with the record); (b) the backup is sound, but the power fails some seconds after `cp`
restored it to ext4 (the cut is a copy of the disk image; needs root).
CONTROL=1: (a) copies 100 ms later; (b) syncs after the restore."""

import os
import shutil
import subprocess
import time

from harness.gate import CONTROL, SDKS, Net, Turnstile, need, own_mounts, restore, run, say, sh, tmp, until


def test():
    own_mounts()
    net = Net("--replicas", 1).up()
    twice = []
    for sdk in SDKS:
        gate = Turnstile(sdk, net)
        need(gate.scan(sdk + "-first") == "admit", "the first ticket was not admitted")
        for i in range(8):
            ticket, copy = f"{sdk}-{i}", tmp(f"copy-{sdk}-{i}")
            os.mkdir(copy)
            gate.begin(ticket)
            while not (names := os.listdir(gate.folder)):
                pass
            if CONTROL:
                time.sleep(0.1)
            text = open(f"{gate.folder}/{names[0]}", "rb").read()
            open(f"{copy}/{names[0]}", "wb").write(text)
            need(gate.verdict() == "admit", "not admitted")
            if CONTROL or not text:
                break
        time.sleep(2)
        restore(gate, copy)
        again = Turnstile(sdk, net).scan(ticket)
        say(f"{sdk} (a) backup {i + 1} has {len(text)} bytes: admit, and after the restore {again}")
        if again == "admit":
            twice.append(sdk + " (a)")

        gate = Turnstile(sdk, net, tmp("b-" + sdk))
        ticket, copy, at, disk = sdk + "-b", tmp("copy-b-" + sdk), tmp("mnt-" + sdk), tmp(sdk + ".img")
        need(gate.scan(sdk + "-second") == "admit", "not admitted")
        gate.begin(ticket)
        until(lambda: [f for f in os.listdir(gate.folder) if os.path.getsize(gate.folder + "/" + f)], 5, 0.01)
        shutil.copytree(gate.folder, copy)
        need(gate.verdict() == "admit", "not admitted")
        gate.kill()
        os.mkdir(at)
        sh("truncate", "-s", "16M", disk)
        sh("mkfs.ext4", "-qF", disk)
        try:
            sh("mount", "-o", "loop", disk, at)
            sh("cp", "-a", copy, at + "/scans")
            if CONTROL:
                sh("sync", "-f", at)
            gate = Turnstile(sdk, net, at + "/scans")
            need(gate.scan(sdk + "-third") == "admit", "not admitted")
            gate.kill()
            gate.p.wait()
            shutil.copy(disk, disk + ".cut")
            sh("umount", at)
            sh("mount", "-o", "loop", disk + ".cut", at)
            size = os.path.getsize(f"{at}/scans/{os.listdir(copy)[0]}")
            gate = Turnstile(sdk, net, at + "/scans")
            again = gate.scan(ticket)
            last = gate.scan(sdk + "-third")
            gate.kill()
            gate.p.wait()
        finally:
            subprocess.run(["umount", at], capture_output=True)
        say(
            f"{sdk} (b) after restore and power cut the record has {size} bytes: admit, and now {again}. The last ticket admitted before the cut is {last}"
        )
        if again == "admit":
            twice.append(sdk + " (b)")
    return bool(twice), f"one ticket was admitted twice by: {twice}" if twice else "each ticket was admitted once"


run(test)
