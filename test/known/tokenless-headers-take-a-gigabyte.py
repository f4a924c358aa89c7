"""Connections with no token send many tiny headers and never finish, one after another.
Right: the gateway stays under 768 MiB, twice what such connections may be charged. CONTROL=1 sends one header."""

import collections
import contextlib
import resource
import socket
from pathlib import Path

from harness.clients import BASE, CONTROL, Net, run


def test():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    net = Net()
    net.start("gateway-0", cores=8)
    net.up()
    request = b"GET / HTTP/1.1\r\n" + b"".join(b"%x:\r\n" % i for i in range(1 if CONTROL else 3000))
    held = collections.deque(maxlen=9000)
    for _ in range(27000):
        with contextlib.suppress(OSError):
            held.append(socket.create_connection(("127.0.0.1", BASE), timeout=10))
            held[-1].sendall(request)
    status = Path(f"/proc/{net.p['gateway-0'].pid}/status").read_text()
    peak = int(status.split("VmHWM:")[1].split()[0]) >> 10
    return peak > 768, f"the gateway's memory peaked at {peak} MiB"


run(test)
