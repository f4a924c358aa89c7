"""After the loss of every disk, `recover --give-up-after` cannot give up rounds that hold a change of committee.

Promise: docs/tasks/every-disk-lost.md, from the newest backup of the operator's folder.
Trigger: one shard's leaves lag in the archive while a certifier is replaced. The operator's folder is backed up, as step 5
of docs/tasks/replace-a-certifier.md says, and then every disk is lost.
Cause: that folder has the handover, so newlog's look waits for its round (`lacksHandover`). Plain `recover` finds it in the
archive and shows it to the certifiers, though its leaves are lost. The copy that --give-up-after makes never has it.
Right: the advised command brings the shards back, at the latest on certifiers that are restored again.
CONTROL=1 lets the lag begin after the replacement.
"""

import time

from harness.core import CONTROL, CannotRun, main
from harness.lost import KEPT, advised, back_up, lag, lose_all, recover, replace, restore


def test(net):
    net.up("--round", "500ms", "--archive", net.archive, "--shards", 2, "--replicas", 1)
    net.spends(24)
    net.need(net.current, 90, "a current archive")
    back_up(net, *KEPT)
    time.sleep(2)
    take_back = lag(net.archive, "leaves/000", "spends/000")
    net.spends(24)
    replace(net, 3)
    back_up(net, "operator")
    if CONTROL:
        time.sleep(2)
        take_back = lag(net.archive, "leaves/000", "spends/000")
    net.spends(24)
    time.sleep(2)
    lose_all(net)
    take_back()
    restore(net)
    whole = advised(recover(net)[1])
    if not whole:
        raise CannotRun("recover named no whole round")
    if recover(net, "--give-up-after", whole, limit=30)[0] != 0:
        lose_all(net)
        restore(net)
        if recover(net, "--give-up-after", whole)[0] != 0:
            return True, "the advised command brings no shard back, even on certifiers that are restored again"
    return net.spends(8) < 8, "the shards are back"


main(test)
