"""With only four certifiers of the committee left, spends are still called *accepted* if a newcomer is running.

Seat 3's replacement has begun, and awaits its approvals. Two other certifiers are then killed. The newcomer cannot vote,
but its word counts for marks. Spends are sent from 300 ms after the kill.
Right: none is called accepted. CONTROL=1 does not start the newcomer.
"""

import glob
import json
import shutil
import time

from harness.core import CONTROL, K, each, main, must, say


def test(net):
    net.up()
    net.spends(24)
    public = json.loads(must(K, "keygen", "--out", net.top + "/new.key", "--json"))["public_key"]
    old = net.procs["certifier-3"]
    net.begin("certifier", "replace", "--seat", 3, "--public-key", public)
    net.need(
        lambda: old.poll() is not None and glob.glob(net.dir + "/retired/*") and "certifier-3" in net.names(),
        60,
        "the newcomer's folder",
    )
    shutil.copy(net.top + "/new.key", net.dir + "/certifier-3/node.key")
    if not CONTROL:
        net.start("certifier-3")
    time.sleep(4)
    net.spends(24)
    net.kill("certifier-5", "certifier-6")
    lost_at, stopped_at = time.time(), net.status()["round"]

    def send(delay):
        time.sleep(max(0, lost_at + delay - time.time()))
        return delay, net.spend(timeout=6, return_accepted=True)["o"]

    answers = each(send, [0.3 + i / 10 for i in range(24)])
    say("answers:", " ".join("%.1f:%s" % a for a in answers))
    say("rounds certified since the kill:", net.status()["round"] - stopped_at)
    taken = [delay for delay, o in answers if o == "ACCEPTED"]
    if not taken:
        return False, "none was called accepted"
    return True, "%d spends were called accepted, up to %.1f s after the committee fell to four" % (
        len(taken),
        max(taken),
    )


main(test)
