"""The release's gate (87f357c, built from SRC's history) leaves a scan undecided, its folder is backed up, and it admits
the ticket. The gate is upgraded, and later restored from that backup, which the guide no longer forbids. It admits again.
CONTROL=1 has the new gate make the first scans too."""

import os
import shutil
import subprocess

from harness.gate import CONTROL, GO_GATE, SDKS, SRC, Net, Turnstile, gobuild, need, restore, run, say, tmp


def test():
    os.mkdir(tmp("old"))
    subprocess.run(f"git archive 87f357c | tar -x -C {tmp('old')}", shell=True, cwd=SRC, check=True)
    old = None if CONTROL else gobuild(GO_GATE, tmp("old"), "old-app")
    net = Net("--replicas", 1, "--round", "2s").up()
    twice = []
    for sdk in SDKS:
        gate = Turnstile(sdk, net, program=old)
        ticket, copy = sdk + "-ticket", tmp("copy-" + sdk)
        need(gate.scan(sdk + "-first") == "admit", "the first ticket was not admitted")
        verdicts = [gate.scan(ticket, 500)]
        shutil.copytree(gate.folder, copy)
        verdicts += [gate.scan(ticket), gate.scan(ticket)]
        need(verdicts == ["undecided", "admit", "used"], verdicts)
        restore(gate, copy)
        verdicts.append(Turnstile(sdk, net).scan(ticket))
        say(sdk, "scans, the last after upgrade and restore:", verdicts)
        if verdicts.count("admit") > 1:
            twice.append(sdk)
    return bool(twice), f"one ticket was admitted twice by: {twice}" if twice else "each ticket was admitted once"


run(test)
