"""`keelstone check` ("verifies every checksum... 9 if it cannot tell") says "intact" of a certifier whose votes or marks are gone,
or whose kept rounds are overwritten or cannot be read. CONTROL=1 spoils nothing, and expects "intact"."""

import fcntl
import glob
import os
import struct
import time

from harness.core import CONTROL, Drive, K, main, own_mounts, run, say


def test(net):
    net.init("--archive", net.archive)
    drive, n = Drive(net), "certifier-0"
    net.move_data(n, drive.data)
    net.start(*net.names())
    net.need(net.ready, 120, "the network to be ready")
    net.archive_away()  # so that the certifiers keep what it lacks
    net.spends(24)
    time.sleep(3)
    net.stop(*net.names())
    data, wrong = net.data(n), []

    def check(what, right):
        r = run(K, "check", f"{net.dir}/{n}")
        say(what, "-> exit", r.returncode, "|", " / ".join((r.stdout + r.stderr).strip().splitlines()[-2:])[:150])
        if r.returncode != (0 if CONTROL else right):
            wrong.append(what)

    for name in "ballot", "fence":
        CONTROL or os.rename(f"{data}/{name}", drive.data + "/aside")
        check(name + " is missing", 1)
        CONTROL or os.rename(drive.data + "/aside", f"{data}/{name}")
    kept = glob.glob(data + "/kept/*")
    say("kept:", [os.path.basename(f) for f in kept])
    drive.reboot()
    for path in [] if CONTROL else kept:
        with open(path, "rb") as f:
            drive.failing[struct.unpack("i", fcntl.ioctl(f, 1, struct.pack("i", 0)))[0]] = 1  # FIBMAP
    check("kept/* cannot be read", 9)
    drive.heal()
    for path in [] if CONTROL else kept:
        with open(path, "r+b") as f:
            f.write(os.urandom(os.path.getsize(path)))
    check("kept/* is random bytes", 1)
    return bool(wrong), "check's verdict is wrong when: %s" % wrong if wrong else "check's verdicts are right"


own_mounts()
main(test)
