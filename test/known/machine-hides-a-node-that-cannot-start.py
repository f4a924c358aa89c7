"""`machine list` reports no problem for a machine whose node exits at every start, here because its ports are taken.

Promise: `machine list` says why a machine does not run its nodes (docs/tasks/deploy.md).
Cause: a node that rests between starts counts as no error, and its last words go only to the machine's log.
CONTROL=1 leaves the ports free.
"""

import socket

from harness.core import CONTROL, wait
from harness.joined import THREE_MACHINES, main


def test(net):
    net.deploy(roles=THREE_MACHINES)
    spare = net.add()
    net.need(lambda: net.listed(spare).get("room"), 30, "the spare to offer room")
    taken = [] if CONTROL else [socket.create_server(("", spare.first + i)) for i in range(2, 50)]
    move = net.begin("move", "--node", "aggregator-0-1", "--host", spare.host)
    if wait(lambda: move.poll() is not None, 45):
        return False, f"with {len(taken)} ports taken, the move exited with {move.returncode}"
    told = wait(lambda: net.listed(spare)["problems"], 5, 1)
    exits = open(spare.dir + "/log").read().count(" ended (")
    return not told, f"the learner has exited {exits} times, and machine list gives {'a' if told else 'no'} problem"


main(test)
