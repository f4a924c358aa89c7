"""An address with no token sends /ping as fast as one connection carries it, and is never limited or hung up on.
Right: it is stopped, as it is for any call of the API. CONTROL=1 floods such a call."""

import socket

from harness.clients import API, BASE, CONTROL, Net, must, run

FLOOD = 20000


def test():
    net = Net()
    must("token", "add", "--dir", net.dir, "shop")
    net.up()
    request = f"GET {API + 'Status' if CONTROL else '/ping'} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    answered = 0
    with socket.create_connection(("127.0.0.1", BASE), timeout=30) as s:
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


run(test)
