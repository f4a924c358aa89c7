"""Behind a proxy, a dead shard's accepted spends end *unknown*, where a direct client gets a proved *expired*.

Calls of `keelstone spend` go through HAProxy to four gateways, and shard 1 is killed before their round.
Right: each ends *certified* or *expired*. CONTROL=1 goes straight to the gateways.
"""

import hashlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import proxy
from harness.core import CONTROL, CannotRun, K, main, must, run, say, tally


def test(net):
    proxy.up(net, "--shards", 2, "--gateways", 4, "--round", "2s")
    key = net.top + "/wallet.key"
    owner = json.loads(must(K, "keygen", "--out", key, "--json"))["public_key"]
    sources = ["%064d" % i for i in range(400)]
    sources = [s for s in sources if hashlib.sha256(bytes.fromhex("1401" + owner + s)).digest()[0] >= 128]
    command = [K, "spend", "--network", net.file, "--key", key, "--payload", "1" * 64, "--json", "--timeout", "40s"]
    route = [] if CONTROL else ["--gateway", "https://" + proxy.ADDRESS]

    def pay(source):
        a = json.loads(run(*command, *route, "--source", source).stdout)
        say(a.get("outcome"), a.get("reason") or a.get("error") or "")
        return a.get("outcome", "error")

    if pay(sources[0]) != "certified":  # returns just after a round has closed
        raise CannotRun("a first spend was not certified")
    with ThreadPoolExecutor(60) as pool:
        calls = pool.map(pay, sources[1:61])
        time.sleep(1.3)
        net.kill(*net.names("aggregator-1-"))
        got = tally(calls)
    if set(got) == {"certified"}:
        raise CannotRun("every spend was certified before its shard died")
    return "unknown" in got, f"the spends ended {got}"


main(test)
