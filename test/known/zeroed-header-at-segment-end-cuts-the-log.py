"""By docs/storage.md#damage, a zeroed log header costs "that entry" unless it is the log's last or a term's first. The last of any SEGMENT costs all later ones.

Three replicas stop cleanly. Each gets one zeroed sector, in the header of a different entry: the last of its first, second or third segment.
So every entry has two sound copies. Right: the shard serves. CONTROL=1 zeroes the header of the entry before instead.
"""

import glob
import json
import time

from harness.core import CONTROL, K, main, run, say, wait


def entries(net, n):
    return json.loads(run(K, "check", f"{net.dir}/{n}", "--json").stdout)["log_entries"]


def test(net):
    net.up()
    replicas, load = net.names("aggregator"), net.bench(120)
    net.need(
        lambda: all(len(glob.glob(net.data(n) + "/log/0*")) >= 5 for n in replicas), 110, "four segments and a spare"
    )
    time.sleep(2)
    load.kill()
    net.spends(10)
    net.stop(*replicas)
    for i, n in enumerate(replicas):
        path, before = sorted(glob.glob(net.data(n) + "/log/0*"))[i], entries(net, n)
        salt, data = bytes.fromhex(path[-20:-4]), open(path, "rb").read()
        headers = [at for at in range(0, len(data), 4096) if data[at + 10 : at + 18] == salt]
        with open(path, "r+b") as f:
            f.seek(headers[-2 if CONTROL else -1])
            f.write(bytes(512))
        say(
            n, "has a zeroed sector in segment", i + 1, "; its log had", before, "entries, and now has", entries(net, n)
        )
    net.start(*replicas)
    if wait(lambda: net.spend(timeout=4)["o"] == "CERTIFIED", 45):
        return False, "the shard serves"
    net.warnings(replicas[2], 3)
    net.stop(*replicas)
    net.start(*replicas)
    say("the shard serves after another restart:", wait(lambda: net.spend(timeout=4)["o"] == "CERTIFIED", 20))
    return True, "every entry has two sound copies, and the shard stays down"


main(test)
