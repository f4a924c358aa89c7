"""A network made with --hosts runs as a user. Root runs CMD (`operator rotate`, or `gateway renew --node gateway-0`), which exits with 0.
Right: the gateway serves, also after a restart. CONTROL=1 runs it as that user."""

import json
import os
import shutil
import time

import harness.core as c
from harness.core import CONTROL, certify, main, must, run, say

AS = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def test(net):
    os.umask(0o22)
    open(net.top + "/hosts", "w").write("127.0.0.1\n")
    net.init("--hosts", net.top + "/hosts", "--archive", net.archive)
    K = c.K = shutil.copy(c.K, net.top + "/keelstone")
    root = net.dir
    os.environ["KEELSTONE_TOKEN"] = json.loads(must(K, "token", "add", "--dir", root, "wallet", "--json"))["token"]
    net.dir += "/127.0.0.1"
    must("chown", "-R", "65534:65534", net.top)
    net.start(*net.names(), under=AS)
    net.need(net.ready, 90, "ready")
    certify(net, 1)
    must(*(AS if CONTROL else []), K, *os.environ.get("CMD", "operator rotate").split(), "--dir", root)
    say("root's:", run("find", root, "-uid", 0, "-printf", "%P %m, ").stdout)
    time.sleep(3)
    live = net.pay(2, 1, "3s")[0]
    net.warnings("gateway-0")
    net.stop("gateway-0")
    net.start("gateway-0", under=AS)
    time.sleep(2)
    say("alive:", net.alive("gateway-0"), open(net.top + "/gateway-0.err").read()[-200:])
    after = net.pay(3, 1, "3s")[0]
    return (live, after) != ("certified",) * 2, f"a spend is {live} before the gateway's restart, and {after} after"


main(test)
