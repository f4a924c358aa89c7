"""Seat 6 is down while seats 0 and 1 are replaced. Their old keys and two liars (here old copies of seats 2 and 3) then run
the old epoch on with it. A wallet whose network.json predates the handovers is told that a spent state is certified again.
CONTROL=1 gives the wallet the new network.json."""

import shutil

from harness.clients import CONTROL, Net, Spend, cli, need, run, say, tmp, until


def test():
    net = Net("--replicas", 1, "--archive", "none").up()
    net.kill(*list(net.p))
    shutil.copytree(net.dir, tmp("old"))
    net.up().kill("certifier-6")
    spend = Spend()
    need(net.spend(spend)[0] == 0, "the spend was not certified")
    net.replace(0)
    net.replace(1)
    net.kill(*list(net.p))

    old = Net(name="old", made=True)
    names = [n for n in old.names() if n not in ("certifier-4", "certifier-5")]
    old.start(*names)

    def goes_on():
        for n in names:
            cli("resume", "--last-state", f"{old.dir}/{n}")
        return old.spend(Spend(), "--timeout", "3s")[0] == 0

    need(until(goes_on, 90), "the old epoch did not go on")
    code, said = (net if CONTROL else old).spend(Spend(spend.source), "--timeout", "5s")
    say(said)
    return code == 0, f"a second payload for the state is {said.get('outcome')}"


run(test)
