"""docs/cli.md ("a write that a power loss tore ... the node mends it when it starts"): a torn end of a file in kept/ (zeros where the
last, unsynced append was) is never mended. After a restart, good service and a clean stop, `check` still says DAMAGED, and advises
moving the certifier's data/ aside, which costs its votes. HOW=flip flips a bit instead. CONTROL=1 only kills it."""

import glob
import os
import time

from harness.core import CONTROL, K, main, run, say


def test(net):
    net.up(*os.environ.get("INIT", "--archive " + net.archive).split())
    net.spends(10)
    n = "certifier-0"
    net.kill(n)
    path = max(glob.glob(net.data(n) + "/kept/*.rounds.*"))
    data = bytearray(open(path, "rb").read())
    if os.environ.get("HOW") == "flip":
        data[20] ^= 1
    else:
        data += bytes(8 + int.from_bytes(data[:4], "big"))  # the file's size reached the disk, and its data did not
    CONTROL or open(path, "wb").write(data)
    net.start(n)
    net.need(net.ready, 60, "the certifier to be ready")
    net.spends(10)
    time.sleep(15)
    net.warnings(n)
    net.stop(n)
    r = run(K, "check", f"{net.dir}/{n}")
    say("exit", r.returncode, r.stdout)
    return r.returncode != 0, "after a restart and 15 s of service, check exits with %d" % r.returncode


main(test)
