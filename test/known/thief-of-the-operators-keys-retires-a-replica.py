"""Whoever has a copy of the operator's folder can shut a replica out for good, with nobody else's consent.
Right: the replica runs on. CONTROL=1 rotates the keys first."""

import shutil

from harness.clients import CONTROL, Net, cli, must, run, tmp, until

VICTIM = "aggregator-0-1"


def test():
    net = Net().up()
    shutil.copytree(net.dir + "/operator", tmp("stolen/operator"))
    shutil.copy(net.file, tmp("stolen"))
    if CONTROL:
        must("operator", "rotate", "--dir", net.dir, "--timeout", "100s")
    _, out = cli("move", "--dir", tmp("stolen"), "--node", VICTIM, "--timeout", "30s")
    if until(lambda: net.p[VICTIM].poll() is not None, 5):
        return True, f"the stolen keys stopped {VICTIM}"
    return False, f"{VICTIM} runs on: {out.get('error')}"


run(test)
