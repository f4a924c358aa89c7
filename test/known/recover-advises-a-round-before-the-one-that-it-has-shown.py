"""`recover` shows the certifiers one round, and then advises `--give-up-after` an earlier one, which can only fail.

Promise: docs/tasks/every-disk-lost.md, "If the archive ends within a round".
Trigger: every disk is lost while the archive has a shard's signed spends without their leaves, and a later round without its certificate.
Cause: `LastToRebuild` (internal/ops/recovery/lostdata) shows the last certified round, as the spends give its leaves. `LastWhole`
counts only leaves, so the copy ends before the certifiers' round: "round N is missing". The manual has no such message.
Right: the advised command brings the shards back. CONTROL=1 lets the spends lag with their leaves.
"""

import time

from harness.core import CONTROL, CannotRun, main
from harness.lost import KEPT, advised, back_up, lag, lose_all, recover, restore


def test(net):
    net.up("--round", "500ms", "--archive", net.archive, "--shards", 2, "--replicas", 1)
    net.spends(24)
    net.need(net.current, 90, "a current archive")
    back_up(net, *KEPT)
    time.sleep(2)
    take_leaves = lag(net.archive, "leaves/000", *(["spends/000"] if CONTROL else []))
    net.spends(24)
    time.sleep(2)
    take_rounds = lag(net.archive, "rounds")
    net.spends(24)
    time.sleep(2)
    lose_all(net)
    take_leaves()
    take_rounds()
    restore(net)
    whole = advised(recover(net)[1])
    if not whole:
        raise CannotRun("recover named no whole round")
    code, _ = recover(net, "--give-up-after", whole)
    return code != 0, f"the advised command exits with {code}"


main(test)
