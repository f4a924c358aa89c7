"""One sector of a stopped replica's log turns to zeros: the header of its last entry.

Right: `check` counts as many entries as before, since that one was synced. CONTROL=1 zeroes the first header.
"""

import glob
import json

from harness.core import CONTROL, K, certify, main, run

NODE = "aggregator-0-1"
HEADER_LENGTH = (50).to_bytes(4, "big")


def test(net):
    def entries():
        return json.loads(run(K, "check", f"{net.dir}/{NODE}", "--json").stdout)["log_entries"]

    net.up()
    for source in range(2, 8):
        certify(net, source)
    net.stop(NODE)
    before = entries()
    headers = []
    for name in sorted(glob.glob(f"{net.data(NODE)}/log/*.seg")):
        stored = open(name, "rb").read()
        headers += [(name, at) for at in range(0, len(stored), 4096) if stored[at : at + 4] == HEADER_LENGTH]
    name, at = headers[0 if CONTROL else -1]
    with open(name, "r+b") as segment:
        segment.seek(at)
        segment.write(bytes(512))
    after = entries()
    return after != before, f"the log has {after} of its {before} entries"


main(test)
