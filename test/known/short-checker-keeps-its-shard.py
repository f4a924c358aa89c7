"""A checker that is short of disk keeps its shard, though its seat has an idle checker with plenty of room.

Each seat has two checkers, on disks of their own. Another file leaves 200 MiB on the disk of seat 6's working checker.
Two other seats then go down. Right: the network goes on. CONTROL=1 fills the idle checker's disk instead.
"""

import glob
import os
import re
import time

from harness.core import CONTROL, K, main, must, own_mounts, run, say, tally

own_mounts()


def outcome(a):
    return " ".join([a["o"], *re.findall("REFUSAL_\\w+", str(a))])


def test(net):
    net.init("--checkers", 2, "--archive", net.archive)
    pair = net.names("checker-6-")
    for n in pair:
        os.mkdir(disk := f"{net.top}/disk-{n}")
        net.mount("-t", "tmpfs", "-o", "size=2g", "tmpfs", disk)
        os.makedirs(net.data(n), exist_ok=True)
        net.move_data(n, disk)
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    net.need(net.current, 90, "a current archive")
    time.sleep(5)
    net.spends(12)

    def newest(n):
        return max([os.path.getmtime(f) for f in glob.glob(net.data(n) + "/kept/*")], default=0)

    idle, working = sorted(pair, key=newest)
    for n in pair if not newest(working) else [idle if CONTROL else working]:  # the release keeps nothing, so fill both
        must("mount", "-o", "remount,size=200m", f"{net.top}/disk-{n}")
        say(n, "has 200 MiB free")
    time.sleep(3)
    say("status --require all: exit", run(K, "status", "--network", net.file, "--require", "all").returncode)
    net.kill("certifier-0", "certifier-1", *net.names("checker-0-"), *net.names("checker-1-"))
    time.sleep(4)
    answers = net.steadily(40, 0.5)
    say(tally(outcome(a) for a in answers))
    say(run(K, "status", "--network", net.file).stdout)
    refused = sum("FULL" in outcome(a) for a in answers)
    return refused > 0, "%d of %d spends in 20 s were refused as full" % (refused, len(answers))


main(test)
