"""Two turnstiles share a folder, and nothing crashes. A ticket times out twice at the first. The second says doubtful
("it died just then, or its scans were restored"), so the attendant decides. The first turnstile then admits the same ticket,
or a copy: doubtful was not final, and the attendant has no call to make it so.
CONTROL=1 gives the second scan time enough."""

import os

from harness.gate import CONTROL, SDKS, Net, Turnstile, need, run, say


def test():
    net = Net("--replicas", 1, "--round", "2s").up()
    both = []
    for sdk in SDKS:
        north, south = Turnstile(sdk, net), Turnstile(sdk, net)

        def beat():
            return need(north.scan(os.urandom(8).hex()) == "admit", "not admitted")

        beat()
        verdicts = [north.scan(sdk, 700)]
        need(verdicts == ["undecided"], verdicts)
        beat()
        verdicts += [north.scan(sdk, 15000 if CONTROL else 700), south.scan(sdk), north.scan(sdk)]
        say(sdk, "north, north, south, north:", verdicts)
        if verdicts[2:] == ["doubtful", "admit"]:
            both.append(sdk)
    return bool(
        both
    ), f"one ticket goes to the attendant and is then admitted too: {both}" if both else "one admit, and no doubt"


run(test)
