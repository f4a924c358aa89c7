"""Once any certifier has ever been replaced, `certifier replace` refuses while one shard is down, though the archive is readable and
has long had the round of that replacement. It asks only the shard's replicas, and advises `archive stop`, which the shard's recovery
cannot do with. So a stolen key stays in office until the shard is back. CONTROL=1 leaves the shard running."""

import os
import re
import shutil
import time

from harness.core import CONTROL, CannotRun, K, main, must, run, say, wait


def replace(net, seat):
    name, key = f"certifier-{seat}", f"{net.top}/new-{seat}.key"
    public = re.search("[0-9a-f]{64}", must(K, "keygen", "--out", key)).group()
    for n in net.names("certifier"):
        if n != name:
            must(K, "certifier", "approve", "--seat", seat, "--public-key", public, f"{net.dir}/{n}")
    p = net.begin("certifier", "replace", "--seat", seat, "--public-key", public)
    folder = f"{net.dir}/{name}"
    wait(lambda: p.poll() is not None or os.path.exists(folder + "/config.json") and not net.key_of(name), 60, 0.1)
    if p.poll() is None:
        net.kill(name)
        shutil.copy(key, folder + "/node.key")
    return net.finish(p, 60)


def test(net):
    net.up("--round", "250ms", "--shards", 2, "--archive", net.archive)
    net.spends(10)
    if replace(net, 0)[0] != 0:
        raise CannotRun("the first replacement failed")
    net.need(net.ready, 60, "the network")
    time.sleep(5)
    net.need(net.current, 60, "a current archive")
    reached = net.status()["round"]
    check = run(K, "archive", "check", "--network", net.file, "--archive", net.archive, "--to", reached)
    say("archive check --to", reached, "-> exit", check.returncode)
    if check.returncode:
        raise CannotRun("the archive is not whole")
    if not CONTROL:
        net.kill(*net.names("aggregator-1-"))
        say("shard 1 is down")
    code, text = replace(net, 1)
    if code == 0:
        return False, "the second certifier was replaced"
    if "says that the archive has reached" not in text:
        raise CannotRun("it failed otherwise")
    return True, "the replacement is refused for a round that the archive has"


main(test)
