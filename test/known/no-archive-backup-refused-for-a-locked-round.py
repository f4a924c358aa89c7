"""With no archive, every replica is killed under load and backed up. If a round with spends was locked just then, `recover --backup` refuses,
as it never reads a backup's log for such a round. It tries until it hits one. CONTROL=1 stops the load before each kill."""

import os
import random
import shutil
import time

from harness.recovery import CONTROL, CannotRun, Net, main


def scenario(n):
    n.up()
    n.load(48)
    end = time.time() + int(os.environ.get("SECS", 150))
    i = 0
    while time.time() < end:
        time.sleep(1.5 + random.random())
        if CONTROL:
            n.loading = False
            time.sleep(1.5)
        n.kill(*n.names("aggregator"))
        i += 1
        b = n.top + "/b%d-" % i
        taken = sorted(
            (int(n.run("backup", f"{n.dir}/{a}", "--out", b + a).stdout.split("at round ")[1].split(",")[0]), b + a)
            for a in n.names("aggregator")
        )
        for a in n.names("aggregator"):
            shutil.rmtree(f"{n.dir}/{a}")
        before = n.status()
        n.say(
            "killed; the backups have rounds",
            [r for r, _ in taken],
            "and the network round",
            before.get("round"),
            "with",
            before.get("leaves"),
            "leaves",
        )
        code, text = n.op("recover", "--shard", 0, "--backup", taken[-1][1], "--timeout", "60s", show=False)
        if "with no archive the checkers keep none" in text:
            for _, file in taken[:-1]:
                if n.op("recover", "--shard", 0, "--backup", file, "--timeout", "60s")[0] == 0:
                    return False, "RIGHT: another replica's backup did"
            return (
                True,
                "BUG: recover refuses the backup of every stopped replica, for a round that is only locked and whose spends their logs hold",
            )
        if code:
            raise CannotRun("recover failed otherwise")
        n.wait(n.ready, 10)
        if CONTROL:
            n.load(48)
    return False, "RIGHT: %d recoveries succeeded" % i


main(Net("--round", "50ms", archive="none"), scenario)
