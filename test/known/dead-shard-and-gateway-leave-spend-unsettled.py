"""While its shard is down, a spend whose gateway has restarted is neither certified nor rejected within ten rounds.

A client calls `keelstone spend`. Once the spend is accepted, shard 1's three replicas are killed, and the gateways restart.
Shard 0's rounds go on. Right: the outcome is *certified* or *expired*. CONTROL=1 leaves the gateways alone.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness.core import CONTROL, CannotRun, main, must, say


def test(net):
    net.up("--shards", 2, "--round", "2s")
    must("openssl", "pkey", "-in", net.top + "/owner.key", "-out", net.top + "/owner.der", "-outform", "DER")
    net.key = Ed25519PrivateKey.from_private_bytes(open(net.top + "/owner.der", "rb").read()[-32:])
    net.owner = net.key.public_key().public_bytes_raw()
    number = next(i for i in range(1, 99) if net.state_id(bytes.fromhex("%064d" % i))[0] >= 128)
    source = bytes.fromhex("%064d" % number)
    net.spend()  # returns just after a round has closed
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(net.pay, number, 1, "40s")
        time.sleep(0.2)
        a = net.spend(source, bytes.fromhex("%064d" % 1), return_accepted=True)
        net.kill(*net.names("aggregator-1-"))
        if not CONTROL:
            net.kill(*net.names("gateway-"))
            net.start(*net.names("gateway-"))
        say("the spend is", a["o"], a.get("acceptance"))
        if a["o"] != "ACCEPTED":
            raise CannotRun("the spend was not accepted")
        outcome, _ = call.result()
    say("the network is at round", net.status()["round"])
    return outcome not in ("certified", "expired"), "the accepted spend's outcome is " + str(outcome)


main(test)
