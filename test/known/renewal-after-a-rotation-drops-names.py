"""After a rotation, `gateway renew` leaves a joined gateway's further names out of its certificate.

Promise: a renewal keeps the certificate's names (keelstone help gateway renew).
Cause: the names are read only from a certificate of the present authority, and after a rotation there is none.
CONTROL=1 leaves the rotation out.
"""

import json
import socket
import ssl
import time

from harness.core import CONTROL
from harness.joined import THREE_GATEWAYS, Machine, main

NAMES = "localhost", "pay.example.org"


def test(net):
    edge = Machine(net, THREE_GATEWAYS[-1], "--name", NAMES[0], "--name", NAMES[1])
    net.deploy(roles=THREE_GATEWAYS[:-1])

    def verifies(name):
        context = ssl.create_default_context(cadata=json.load(open(net.file))["ca"])
        try:
            with context.wrap_socket(socket.create_connection(("127.0.0.1", edge.first + 2), 5), server_hostname=name):
                return True
        except OSError:
            return False

    net.need(lambda: all(map(verifies, NAMES)), 10, "a first certificate with both names")
    if not CONTROL:
        net.rotate()
    net.do("gateway", "renew", "--node", edge.nodes("gateway")[0])
    time.sleep(5)
    net.need(lambda: verifies(NAMES[0]), 70, "the new certificate")
    kept = verifies(NAMES[1])
    return not kept, f"the new certificate {'has' if kept else 'lacks'} the name {NAMES[1]}"


main(test)
