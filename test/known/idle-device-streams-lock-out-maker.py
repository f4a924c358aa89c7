"""A maker is added with --rate 100. 200 of its devices each open one stream (they may have two) and stay idle.
Some streams are refused, and then so is every HTTPS call of every other device of that maker.
CONTROL=1 gives the maker the default rate."""

import base64
import collections
import json
import threading
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness.gateway import CONTROL, Stream, call, run, spend


def test(net):
    key = Ed25519PrivateKey.generate()
    public = key.public_key().public_bytes_raw().hex()
    net.cli("maker", "add", "--dir", net.dir, "acme", public, *([] if CONTROL else ["--rate", 100]))

    def b64(b):
        return base64.urlsafe_b64encode(b).rstrip(b"=").decode()

    def token(device):
        signed = (
            b64(json.dumps({"alg": "EdDSA", "kid": public[:8]}).encode())
            + "."
            + b64(json.dumps({"sub": device, "exp": int(time.time()) + 3600, "aud": net.id[:16]}).encode())
        )
        return signed + "." + b64(key.sign(signed.encode()))

    net.up()
    streams, opened = [], collections.Counter()
    for i in range(200):
        try:
            streams.append(Stream(lambda a: None, token(f"phone-{i}")))
            opened["open"] += 1
        except ConnectionError as e:
            opened[str(e)] += 1
        time.sleep(0.03)  # a third of the maker's rate
    print("streams:", dict(opened))
    time.sleep(3)
    got = collections.Counter()

    def pay(i):
        a = call("Spend", spend(net.id)[1], token(f"other-{i}"))
        got[a.get("outcome") or f"{a['http']} {a['message']}"] += 1

    calls = [threading.Timer(i / 20, pay, [i]) for i in range(100)]  # a fifth of the maker's rate
    for t in calls:
        t.start()
    for t in calls:
        t.join()
    print("one spend each from 100 other devices, 20 a second:", dict(got))
    print("requests over a rate or quota:", net.metric("gateway-0", "keelstone_gateway_limited_total"))
    failed = 100 - got["OUTCOME_CERTIFIED"]
    return (
        failed > 10,
        f"{200 - opened['open']} of 200 streams and {failed} of 100 spends were refused, all within their limits",
    )


run(test)
