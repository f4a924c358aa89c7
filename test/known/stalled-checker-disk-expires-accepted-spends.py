"""With two seats down, a stall of ONE checker's disk makes accepted spends expire. No replica has any fault.

The checker's syncs hang for 15 s. It still reports to its voter, so the leader goes on accepting, and the voter goes on
certifying empty rounds, which use up the deadlines. The network has two shards, and the spends go to one. Right: no spend expires. CONTROL=1 stalls no disk.
THREE=1 stops no certifier, and stalls three seats' checkers.
"""

import os
import re
import threading
import time

from harness.core import CONTROL, CannotRun, main, say, tally


def outcome(a):
    return " ".join([a["o"], *re.findall("REFUSAL_\\w+", str(a))])


def test(net):
    net.up("--shards", 2, "--checkers", 1, "--archive", net.archive)
    net.spends(12)
    net.need(net.current, 90, "a current archive")
    checkers = net.names("checker")[-3 if os.environ.get("THREE") else -1 :]
    if len(checkers) == 1:
        net.kill("certifier-0", "certifier-1", *net.names("checker-0-"), *net.names("checker-1-"))
    time.sleep(3)
    if net.spends(12) < 12:
        raise CannotRun("spends fail before the stall")
    before = net.status()["round"]
    stalls = [] if CONTROL else [net.slow(net.procs[n].pid, 15) for n in checkers]
    threading.Timer(15, lambda: [p.terminate() for p in stalls]).start()
    threading.Timer(
        8,
        lambda: say(
            "meanwhile: all that run are ready:", net.ready(), "- rounds since:", net.status()["round"] - before
        ),
    ).start()
    answers = net.steadily(60, 0.25, 128, 255)
    got = tally(outcome(a) for a in answers)
    say(got, "".join(a["o"][0] for a in answers))
    expired = sum(a["o"] == "EXPIRED" for a in answers)
    return expired > 0, "%d of %d spends were accepted and expired" % (expired, len(answers))


main(test)
