"""A device opens its two streams over HTTP/1.1 and then loses its network: one WatchRounds waits for a later round, and
the other's request was cut short. A minute later the gateway still holds both, and refuses the device a new stream.
CONTROL=1 makes both follow the newest round, so that the gateway writes to them. It needs unshare, ip and nft."""

import os
import socket
import struct
import subprocess
import sys
import time

from harness.gateway import API, BASE, CONTROL, Stream, run

if not os.environ.get("IN_NAMESPACE"):
    os.environ["IN_NAMESPACE"] = "1"
    try:
        subprocess.run(["unshare", "-rn", "true"], check=True)
        os.execvp("unshare", ["unshare", "-rn", sys.executable, *sys.argv])
    except (OSError, subprocess.CalledProcessError) as e:
        print("COULD NOT RUN:", e)
        sys.exit(2)


def test(net):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    key = net.top + "/acme.key"
    net.cli("maker", "add", "--dir", net.dir, "acme", net.cli("keygen", "--out", key)["public_key"])
    token = net.cli("maker", "mint", "--network", net.file, "--key", key, "phone-1")["token"]
    net.up()

    def watch(message, lost=0):
        s = socket.socket()
        s.bind(("127.0.0.9", 0))
        s.connect(("127.0.0.1", BASE))
        body = b"\0" + struct.pack(">I", len(message)) + message
        s.sendall(
            f"POST {API}WatchRounds HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\nContent-Type: application/connect+json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body[: len(body) - lost]
        )
        return s

    _held = [watch(b"{}"), watch(b"{}")] if CONTROL else [watch(b'{"from":"600"}'), watch(b"{}", lost=2)]
    time.sleep(2)

    def streams():
        return int(net.metric("gateway-0", "keelstone_gateway_streams"))

    if streams() != 2:
        raise RuntimeError("the streams did not open")
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table inet t {\n chain i {\n type filter hook input priority 0\n ip saddr 127.0.0.9 drop\n ip daddr 127.0.0.9 drop\n }\n}\n",
    )
    for i in range(4):
        time.sleep(15)
        print(f"{15 * i + 15} s after it vanished: {streams()} streams", flush=True)
    left = streams()
    try:
        Stream(lambda a: None, token)
        again = "opens"
    except ConnectionError as e:
        again = f"gets {e}"
    return left > 0, f"after 60 s the gateway holds {left} of its streams, and a new one from another address {again}"


run(test)
