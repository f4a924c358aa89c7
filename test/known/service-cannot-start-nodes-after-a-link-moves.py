"""If the installed program is a link, and its old target is deleted, the machine's service can start no node.

Promise: installing a program needs no restart (docs/tasks/upgrade.md), and the service restarts a node that exits.
Cause: the service keeps the path from os.Executable, in which the link is resolved, for as long as it runs.
CONTROL=1 keeps the old target.
"""

import os
import shutil
import signal

from harness.core import CONTROL, K, wait
from harness.joined import THREE_MACHINES, main


def test(net):
    link = net.top + "/keelstone"

    def install(folder):
        os.mkdir(folder)
        os.symlink(shutil.copy(shutil.which(K), folder + "/keelstone"), link + ".new")
        os.rename(link + ".new", link)

    install(net.top + "/old")
    net.deploy(roles=THREE_MACHINES, before_start=lambda m: setattr(m, "program", link))
    install(net.top + "/new")
    if not CONTROL:
        shutil.rmtree(net.top + "/old")
    m = net.machines[0]
    replica = m.nodes("aggregator")[0]
    os.kill(m.pid(replica), signal.SIGTERM)
    wait(lambda: not net.ready(), 10)
    back = wait(net.ready, 45, 1)
    return not back, f"{replica} {'is back' if back else 'is still down after 45 s'}: {net.listed(m).get('problems')}"


main(test)
