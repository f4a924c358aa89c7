"""One sector of a stopped replica's log turns to zeros: the header of the first entry of its term.

Right: `check` counts as many entries as before, since the later ones are whole. CONTROL=1 zeroes the next header.
"""

import glob
import json

from harness.core import CONTROL, K, certify, main, run

NODE = "aggregator-0-1"


def test(net):
    def entries():
        return json.loads(run(K, "check", f"{net.dir}/{NODE}", "--json").stdout)["log_entries"]

    net.up()
    for source in range(2, 8):
        certify(net, source)
    net.stop(NODE)
    before = entries()
    with open(min(glob.glob(f"{net.data(NODE)}/log/*.seg")), "r+b") as segment:
        segment.seek(4096 if CONTROL else 0)
        segment.write(bytes(512))
    after = entries()
    return after != before, f"the log has {after} of its {before} entries"


main(test)
