"""Two of a shard's three replicas are moved, and their old folders deleted. The new folders are on other machines.
`operator rotate` is then run from an older operator's folder.

Right: no retired key is listed again. CONTROL=1 keeps the operator's folder.
"""

import json
import os
import shutil

from harness.core import CONTROL, CannotRun, K, main, must

MOVED = "aggregator-0-1", "aggregator-0-2"


def test(net):
    def keys():
        nodes = json.loads(must(K, "roster", "show", "--dir", net.dir, "--json"))["nodes"]
        return {n["key"] for n in nodes if n["name"] in MOVED}

    net.up("--archive", "none")
    retired = keys()
    must(K, "backup", net.dir + "/operator", "--with-keys", "--out", net.top + "/op")
    for name in MOVED:
        if net.op("move", "--node", name)[0] != 0:
            raise CannotRun("the move failed")
    shutil.rmtree(net.dir + "/retired")
    if not CONTROL:
        for name in MOVED:
            os.remove(f"{net.dir}/{name}/config.json")  # so that the command finds no folder here
        shutil.rmtree(net.dir + "/operator")
        must(K, "restore", net.dir + "/operator", "--from", net.top + "/op")
    net.op("operator", "rotate", "--force", "--timeout", "40s")
    back = retired & keys()
    return bool(back), f"{len(back)} retired keys are listed again"


main(test)
