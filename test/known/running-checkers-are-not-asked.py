"""A cold start asks no checker, though checkers keep the certified rounds and spends that the archive lacks.

The archive is away for a while (so the checkers keep those rounds on their disks). Certifiers, replicas and the gateway then go back
to a snapshot from the start of that outage, and the archive returns. The seven checkers never stop. Nobody runs `resume`.
Right: the rival is not certified. CONTROL=1 keeps the gateway off the snapshot, so that a node that is asked remembers.
"""

import glob
import os
import time

from harness.core import CONTROL, Disk, certify, details, main, own_mounts, rival, say


def test(net):
    net.init("--checkers", 1, "--archive", net.archive)
    checkers = net.names("checker")
    rest = [n for n in net.names() if n not in checkers]
    disk = Disk(net, "disk", [n for n in rest if not (CONTROL and n == "gateway-0")])
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    certify(net, 1)
    net.need(net.current, 90, "a current archive")
    net.archive_away()
    time.sleep(2)
    disk.snapshot()
    time.sleep(8)
    first = certify(net, 2)
    time.sleep(2)
    net.kill(*rest)
    payload = bytes.fromhex("%064d" % 2)
    say(
        "checkers with the spend in data/kept:",
        sum(
            any(
                payload in open(f, "rb").read()
                for f in glob.glob(net.data(n) + "/kept/**", recursive=True)
                if os.path.isfile(f)
            )
            for n in checkers
        ),
    )
    disk.roll_back()
    net.archive_back()
    net.start(*rest)
    bug, verdict = rival(
        net,
        first,
        "one state is certified to two payloads, and the checkers that had kept the first attested the second",
        "40s",
    )
    details(net, *checkers[:2])
    net.warnings(checkers[0])
    if bug:
        time.sleep(15)
        say("15 s later, a new spend is", net.spend(timeout=8)["o"])
    return bug, verdict


own_mounts()
main(test)
