"""A shard loses every disk, and the archive's store has torn its last run but one. The seats still keep those spends, but
`recover` asks them only for the damaged runs at the chain's end, and refuses. CONTROL=1 tears the last run too."""

import glob
import os

from harness.core import CONTROL, CannotRun, main, wait


def test(net):
    net.up("--shards", 2, "--archive", net.archive)
    net.need(net.current, 60, "a current archive")

    def spends():
        return sorted(p for p in glob.glob(net.archive + "/spends/001/*/*/*") if p[-1].isdigit())

    def run_of(path):
        return path.replace("/spends/", "/leaves/").rsplit("-", 1)[0]

    for _ in range(2):
        if net.spend(net.source(128, 255))["o"] != "CERTIFIED":
            raise CannotRun("a spend was not certified")
    if not wait(lambda: len(spends()) == 2 and os.path.exists(run_of(spends()[1])), 5, 0.01):
        raise CannotRun("no two runs were written")
    net.destroy(*net.names("aggregator-1-"))
    for torn in spends()[: 2 if CONTROL else 1]:
        for path in torn, run_of(torn):
            os.truncate(path, os.path.getsize(path) - 40)
    if net.op("recover", "--shard", 1)[0] != 0:
        return True, "recover refuses"
    return False, "the shard was recovered"


main(test)
