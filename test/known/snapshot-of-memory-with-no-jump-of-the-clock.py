"""Every node goes back to a snapshot that includes memory, and no clock shows a long gap. The archive has the later rounds,
and is out of reach as they wake.

The snapshot is the processes, stopped by a signal. A copy of their folders runs on meanwhile in a network namespace of its own,
for under ten seconds. Right: the rival is not certified. CONTROL=1 leaves them stopped for longer, which their clocks show.
"""

import glob
import signal
import subprocess
import time

from harness.core import CONTROL, CannotRun, K, certify, main, must, rival, run, wait


def test(net):
    net.up("--archive", net.archive)
    certify(net, 1)
    net.need(net.current, 90, "a current archive")
    net.send(signal.SIGSTOP, *net.names())
    stopped, copy, first = time.time(), net.top + "/copy", net.top + "/first.json"
    must("cp", "-a", net.dir, copy)
    space = subprocess.Popen(["unshare", "-n", "sh", "-c", "ip link set lo up && echo && exec sleep 600"], stdout=-1)
    net.others.append(space)
    space.stdout.readline()
    there = ["nsenter", "-n", "-t", str(space.pid), K]
    later = [subprocess.Popen([*there, "node", f"{copy}/{n}"], stderr=subprocess.DEVNULL) for n in net.names()]
    net.others.extend(later)
    spend = ["spend", "--network", net.file, "--key", net.top + "/owner.key", "--out", first]
    if not wait(lambda: run(*there, *spend, "--source", "%064d" % 2, "--payload", "%064d" % 1).returncode == 0, 30):
        raise CannotRun("the copy certified nothing")
    written = len(glob.glob(net.archive + "/rounds/*/*/*"))
    net.need(lambda: len(glob.glob(net.archive + "/rounds/*/*/*")) > written, 30, "the copy to archive")
    for p in later:
        p.kill()
    time.sleep(10 if CONTROL else 0)
    if not CONTROL and time.time() - stopped > 9:
        raise CannotRun("this machine was too slow")
    net.archive_away()
    net.send(signal.SIGCONT, *net.names())
    return rival(net, first, "one state is certified to two payloads, while the archive has the later rounds", "15s")


main(test)
