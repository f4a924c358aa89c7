"""After a rotation, `status` on a machine that runs only a certifier reaches no gateway, even with a new invitation.

Promise: `status` works with a joined machine's folder as its network (docs/reference/machines.md).
Cause: only a gateway's machine is sent the new authority, and a later invitation gives only its roster.
CONTROL=1 leaves the rotation out.
"""

import time

from harness.core import CONTROL, K, run
from harness.joined import THREE_GATEWAYS, main


def test(net):
    net.deploy(roles=THREE_GATEWAYS)
    if not CONTROL:
        net.rotate()
    for number in range(3):
        net.do("gateway", "renew", "--node", f"gateway-{number}")
    net.need(net.ready, 70, "the new certificates")
    m = net.homes("certifier-0")[0]
    m.accept()
    time.sleep(10)
    r = run(K, "status", "--network", m.dir, "--require", "certifier-0")
    return (
        r.returncode != 0,
        f"on the certifier's machine, status exits with {r.returncode} {r.stderr.splitlines()[:1]}",
    )


main(test)
