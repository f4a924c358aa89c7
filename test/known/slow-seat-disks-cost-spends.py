"""Three seats whose syncs take 1.1 s cost accepted spends. No replica has any fault, and the load is 20 spends a second.

Three checkers have the slow disks. With CHECKERS=0 the certifiers check for themselves, and theirs are slow.
Right: every spend is certified or refused. CONTROL=1 slows no disk. SYNC sets the delay.
"""

import os
import re

from harness.core import CONTROL, main, say, tally

CHECKERS = os.environ.get("CHECKERS", "1") == "1"


def test(net):
    net.up("--shards", 2, "--archive", net.archive, *["--checkers", 1] * CHECKERS)
    net.spends(12)
    net.need(net.current, 90, "a current archive")
    for n in [] if CONTROL else net.names("checker" if CHECKERS else "certifier")[:3]:
        net.slow(net.procs[n].pid, float(os.environ.get("SYNC", "1.1")))
    answers = net.steadily(500, 0.05)
    say(tally(" ".join([a["o"], *re.findall(r"REFUSAL_\w+", str(a))]) for a in answers))
    bad = [a for a in answers if a["o"] not in ("CERTIFIED", "REFUSED")]
    say("one of them:", bad and (bad[0].get("failure"), bad[0].get("deadline")), "- round", net.status()["round"])
    return bool(bad), "%d of %d spends expired or ended unknown" % (len(bad), len(answers))


main(test)
