"""A ticket should never be silently used up. A backup is made. Later a scan times out, and the gate is restored. The ticket, never
admitted, is used, though it is bound to this gate and has no receipt. CONTROL=1 makes the backup after that scan."""

import shutil

from harness.gate import CONTROL, SDKS, Net, Turnstile, need, restore, run, say, tmp


def test():
    net = Net("--replicas", 1, "--round", "2s").up()
    lost = []
    for sdk in SDKS:
        gate, copy = Turnstile(sdk, net), tmp("copy-" + sdk)
        need(gate.scan(sdk + "-first") == "admit", "not admitted")
        if not CONTROL:
            shutil.copytree(gate.folder, copy)
        need(gate.scan(sdk, 700) == "undecided", "no timeout")
        if CONTROL:
            shutil.copytree(gate.folder, copy)
        restore(gate, copy)
        verdict = Turnstile(sdk, net).scan(sdk)
        say(sdk, "undecided, restore,", verdict)
        if verdict == "used":
            lost.append(sdk)
    return bool(lost), f"a ticket that was never admitted is used at: {lost}" if lost else "no ticket was lost"


run(test)
