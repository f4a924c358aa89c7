"""Three certifiers' slow disks get much of a light, steady load refused as overloaded.

Each of their syncs takes 500 ms more, while two shards get 3,000 spends a second for 40 s.
Right: none is refused once the first 20 s have passed. CONTROL=1 leaves the syncs as they are.
"""

import json
import subprocess

from harness.core import CONTROL, K, main


def test(net):
    net.up("--shards", 2)
    for name in [] if CONTROL else net.names("certifier")[:3]:
        net.slow(net.procs[name].pid, 0.5)
    bench = [K, "bench", "--network", net.file, "--rate", "3000", "--duration", "40s", "--json"]
    seconds = json.loads(subprocess.run(bench, capture_output=True, check=False).stdout)["seconds"][20:40]
    refused, offered = (sum(s[key] for s in seconds) for key in ("refused", "offered"))
    return refused > 0, f"{refused} of {offered} spends were refused in the last 20 s"


main(test)
