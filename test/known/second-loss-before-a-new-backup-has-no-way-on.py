"""Every disk is lost again after `recover --give-up-after`, and only the same backups are left. No command goes on.

Promise: docs/tasks/every-disk-lost.md. The new archive is sound, and the command finds it.
Trigger: the second loss comes before the last step's backup of the operator's folder, and the new archive ends within a round too.
Cause: `chooseArchive` in internal/ops/recovery/branch.go derives one place from the roster's. It takes the first whole round only,
and then runs on a copy that has later rounds. `wayOn` names no round while givenUp is set, and the copy's own is refused.
Right: some command that `recover` names brings the shards back, with the spends that were archived between the losses.
CONTROL=1 backs the operator's folder up between the losses.
"""

import os
import time

from harness.core import CONTROL, CannotRun, main, say
from harness.lost import KEPT, advised, back_up, lag, lose_all, recover, restore


def lose_within_a_round(net, place):
    time.sleep(2)
    take_back = lag(place, "leaves/000", "spends/000")
    net.spends(24)
    time.sleep(2)
    lose_all(net)
    take_back()
    restore(net)


def test(net):
    net.up("--round", "500ms", "--archive", net.archive, "--shards", 2, "--replicas", 1)
    net.spends(24)
    net.need(net.current, 90, "a current archive")
    back_up(net, *KEPT)
    lose_within_a_round(net, net.archive)
    first = advised(recover(net)[1])
    if not first or recover(net, "--give-up-after", first)[0] != 0:
        raise CannotRun("the first recovery failed")
    between = os.urandom(32)
    if net.spend(between)["o"] != "CERTIFIED":
        raise CannotRun("a spend was not certified")
    if CONTROL:
        back_up(net, "operator")
    lose_within_a_round(net, f"{net.archive}/after-{first}")
    flags = ()
    for _ in range(4):
        code, text = recover(net, *flags)
        if code == 0:
            say("a rival of a spend between the losses:", outcome := net.spend(between)["o"])
            return outcome != "CONFLICT", "the shards are back"
        if advised(text):
            flags = "--give-up-after", advised(text)
        elif "start them again" in text:
            lose_all(net)
            restore(net)
    return True, "no command that `recover` names brings the shards back"


main(test)
