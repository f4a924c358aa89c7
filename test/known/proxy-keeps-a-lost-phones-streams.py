"""Behind a proxy, a device that loses its network while it watches rounds can open no stream for many minutes.

A device opens its two streams through HAProxy, and its sockets then drop every packet.
Right: it can open another within 90 s. CONTROL=1 closes the sockets instead.
"""

import ctypes
import http.client
import json
import socket
import ssl
import struct
import time

from harness import proxy
from harness.core import CONTROL, CannotRun, K, main, must, say, wait

SO_ATTACH_FILTER = 26


def deafen(sock):
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # BPF's "ret 0"
    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all)))


def watch(net, token):
    """Returns a connection on which rounds arrive, or None if the stream is refused."""
    trust = ssl.create_default_context(cafile=net.top + "/ca.pem")
    c = http.client.HTTPSConnection(proxy.ADDRESS, timeout=10, context=trust)
    headers = {"Content-Type": "application/connect+json", "Authorization": "Bearer " + token}
    c.request("POST", "/keelstone.v1.Gateway/WatchRounds", b"\0\0\0\0\2{}", headers)
    response = c.getresponse()
    if response.read(5)[:1] == b"\0":
        return c
    say(response.status, response.read(200))
    c.close()
    return None


def test(net):
    proxy.up(net, "--gateways", 1)
    key = net.top + "/maker.key"
    public = json.loads(must(K, "keygen", "--out", key, "--json"))["public_key"]
    must(K, "maker", "add", "--dir", net.dir, "acme", public)
    token = json.loads(must(K, "maker", "mint", "--network", net.file, "--key", key, "phone", "--json"))["token"]
    time.sleep(3)  # for the gateway to read the maker's key
    streams = [watch(net, token), watch(net, token)]
    if not all(streams):
        raise CannotRun("the device's first streams were refused")
    for c in streams:
        if CONTROL:
            c.close()
        else:
            deafen(c.sock)
    opened = wait(lambda: watch(net, token), 90, 5)
    return not opened, "a new stream " + ("opened" if opened else "was still refused after 90 s")


main(test)
