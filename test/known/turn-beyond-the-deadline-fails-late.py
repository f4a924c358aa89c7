"""In a new line, AwaitTurn reports a wait beyond the phone's deadline, but goes on waiting before it fails.

Promise: it then returns a NoTurnError at once (client/turns.go).
Cause: the gateway refuses by the shortest likely wait and reports a longer one, which the client does not check.
CONTROL=1 gives the phones time for the whole line.
"""

from harness import crowd
from harness.core import CONTROL, CannotRun, main

PHONES, AT_ONCE = 1500, 5
PATIENCE = 100 if CONTROL else 25


def in_vain(p):
    """How long a phone that got no turn waited on, once it had been told of too long a wait."""
    warned = [at for at, wait in p["Told"] if at + wait > p["Came"] + PATIENCE + 1]
    return p["Turn"] - warned[0] if warned and p["Outcome"] == "no turn" else 0


def test(net):
    crowd.up(net, 30)
    phones = crowd.play(net, after=20, phones=PHONES, perSecond=300, patience=PATIENCE)
    if not any(p["Told"] and p["Told"][0][1] > 10 for p in phones):
        raise CannotRun("no line formed")
    late = sum(in_vain(p) > AT_ONCE for p in phones)
    return (
        late > PHONES / 20,
        f"{late} of {PHONES} phones failed over {AT_ONCE} s after they were told of too long a wait",
    )


main(test)
