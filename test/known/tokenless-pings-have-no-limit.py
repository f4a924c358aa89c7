"""An address with no token sends /ping as fast as one connection carries it, and is never limited or hung up on.
Right: it is stopped, as it is for any call of the API. CONTROL=1 floods such a call."""

import socket

from harness.core import CONTROL, K, main, must

FLOOD = 20000


def test(net):
    net.init()
    must(K, "token", "add", "--dir", net.dir, "shop")
    net.start(*net.names())
    net.need(lambda: net.call("Status", {})["o"] != "NO_ANSWER", 30, "the gateway to answer")
    host, port = net.gateways[0].split(":")
    request = (
        f"GET {'/keelstone.v1.Gateway/Status' if CONTROL else '/ping'} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    )
    answered = 0
    with socket.create_connection((host, int(port)), timeout=30) as s:
        try:
            while answered < FLOOD:
                s.sendall(request * 10)
                got = b""
                while got.count(b"HTTP/1.1 ") < 10:
                    more = s.recv(65536)
                    if not more:
                        raise ConnectionError
                    got += more
                answered += 10
        except ConnectionError:
            return False, f"it was hung up on after {answered} requests"
    return True, f"{answered} requests with no token were answered on one connection"


main(test)
