"""After `recover --give-up-after`, `archive set` takes the old place back with no word, though it has the other side of the fork.

Promise: "no replica ever reads or writes beside an object of the other history" (docs/design/recovery.md).
Trigger: the old archive has certificates of given-up rounds. Once a certifier is replaced, the operator sets the archive to its old place.
It then can never recover a shard. With UNREPLACED=1 no certifier is replaced first, and all seven stop for a fork.
Cause: `archive set` (internal/ops/operator/changes) checks the place's network, but never that its last round is one of this history.
Right: the command refuses, or the network goes on with a sound archive. CONTROL=1 sets a copy of the new archive.
"""

import os
import shutil
import time

from harness.core import CONTROL, CannotRun, K, main, run, say, wait
from harness.lost import KEPT, advised, back_up, lag, lose_all, recover, replace, restore


def test(net):
    net.up("--round", "500ms", "--archive", net.archive, "--shards", 2, "--replicas", 1)
    net.spends(24)
    net.need(net.current, 90, "a current archive")
    back_up(net, *KEPT)
    time.sleep(2)
    take_back = lag(net.archive, "leaves/000", "spends/000")
    net.spends(24)
    time.sleep(2)
    lose_all(net)
    take_back()
    restore(net)
    whole = advised(recover(net)[1])
    if not whole or recover(net, "--give-up-after", whole)[0] != 0:
        raise CannotRun("the recovery failed")
    if not os.environ.get("UNREPLACED"):
        replace(net, 3)
    net.spends(24)
    time.sleep(3)
    place = net.archive
    if CONTROL:
        place = net.top + "/copy"
        shutil.copytree(f"{net.archive}/after-{whole}", place, ignore=shutil.ignore_patterns("*.tmp"))
    if net.op("archive", "set", "--archive", place)[0] != 0:
        return net.spends(8) < 8, "the command refused"
    time.sleep(8)
    if net.spends(8) < 8:
        return True, "no spend is certified: " + str([p["cause"][:250] for p in net.status().get("problems") or []])
    wait(net.current, 20)
    check = run(K, "archive", "check", "--network", net.file, "--archive", place)
    say(net.status().get("archive"))
    return check.returncode != 0, "the network goes on, and `archive check` says: " + check.stdout.strip()[:250]


main(test)
