"""The call Exchange over a WebSocket, by hand, so that no SDK repeats a refused request."""

import base64
import contextlib
import os
import socket
import struct
import threading
import time

from harness.core import wait

BINARY, PING, PONG = 2, 9, 10
ACCEPTED = 1


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def fields(message):
    """The numbers and values of a protobuf message that has only integers and byte strings."""
    rest = iter(message)

    def integer(byte):
        return byte if byte < 128 else byte & 127 | integer(next(rest)) << 7

    for byte in rest:
        key, value = integer(byte), integer(next(rest))
        yield key >> 3, bytes(next(rest) for _ in range(value)) if key & 7 == 2 else value


def frame(kind, body):
    size = bytes([128 | len(body)]) if len(body) < 126 else b"\xfe" + struct.pack(">H", len(body))
    return bytes([128 | kind]) + size + bytes(4) + body


def batch(requests, first_tag):
    return frame(BINARY, b"".join(field(1, field(1, tag) + r) for tag, r in enumerate(requests, first_tag)))


def spend(net, source):
    payload = os.urandom(32)
    return field(2, b"\1\1" + net.owner + source + payload + net.sign(source, payload))


def lookup(state):
    return field(3, state)


def connect(gateway, token):
    host, port = gateway.split(":")
    s = socket.create_connection((host, int(port)))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    s.sendall(
        f"GET /keelstone.v1.Gateway/Exchange HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
        "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
        f"Sec-WebSocket-Protocol: keelstone.v1\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
        "\r\n".encode()
    )
    reader = s.makefile("rb")
    if b" 101 " not in (status := reader.readline()):
        raise ConnectionError(status)
    while reader.readline().strip():
        pass
    return s, reader


class Stream:
    """`accepted` has the tags of accepted spends. `ends` has the reason in each final answer, by tag."""

    def __init__(self, gateway, token):
        self.socket, self.reader = connect(gateway, token)
        self.lock, self.sent, self.accepted, self.ends = threading.Lock(), 0, set(), {}
        threading.Thread(target=self.read, daemon=True).start()

    def write(self, data):
        with self.lock, contextlib.suppress(OSError):
            self.socket.sendall(data)

    def send(self, requests):
        tags = range(self.sent + 1, self.sent + 1 + len(requests))
        self.sent += len(requests)
        self.write(batch(requests, tags[0]))
        return tags

    def reasons(self, tags, seconds=20):
        wait(lambda: all(tag in self.ends for tag in tags), seconds, 0.02)
        return [self.ends.get(tag, "no answer") for tag in tags]

    def read(self):
        message = b""
        with contextlib.suppress(OSError, ValueError):
            while True:
                head, size = self.reader.read(2)
                if size >= 126:
                    size = int.from_bytes(self.reader.read(2 if size == 126 else 8), "big")
                body = self.reader.read(size)
                if head & 15 == PING:
                    self.write(frame(PONG, body))
                elif head & 15 <= BINARY:
                    message += body
                    if head & 128:
                        self.note(message)
                        message = b""

    def note(self, message):
        for _, item in fields(message):
            answer = dict(fields(item))
            if answer.get(2) == ACCEPTED:
                self.accepted.add(answer.get(1))
            else:
                self.ends[answer.get(1)] = dict(fields(answer.get(7, b""))).get(2, b"").decode()


def flood(gateway, token, streams=16):
    """From now on, asks for more lookups than a gateway can serve, and reads every answer."""
    batches = [batch([lookup(os.urandom(32)) for _ in range(1000)], 1 + 1000 * i) for i in range(64)]

    def drain(s):
        with contextlib.suppress(OSError):
            while s.recv(1 << 20):
                pass

    def ask():
        while True:
            with contextlib.suppress(OSError):
                s, _ = connect(gateway, token)
                threading.Thread(target=drain, args=(s,), daemon=True).start()
                while True:
                    for data in batches:
                        s.sendall(data + frame(PONG, b""))
                        time.sleep(0.02)
            time.sleep(0.2)

    for _ in range(streams):
        threading.Thread(target=ask, daemon=True).start()
