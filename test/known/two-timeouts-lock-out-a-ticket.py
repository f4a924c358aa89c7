"""Nothing crashes or is restored. Two scans of a ticket time out (the second in its receipt's round). Then (a) the holder
tries the next turnstile, which shares the folder, or (b) the gate is stopped cleanly and started again. The ticket, never
admitted, is doubtful; in (b) for ever. The release admits it at the second scan.
CONTROL=1 gives the second scan time enough."""

import os

from harness.gate import CONTROL, SDKS, Net, Turnstile, need, run, say


def test():
    net = Net("--replicas", 1, "--round", "2s").up()
    stuck = []
    for sdk in SDKS:
        for case in "ab":
            gate, ticket = Turnstile(sdk, net), sdk + case

            def beat():
                return need(gate.scan(os.urandom(8).hex()) == "admit", "not admitted")

            beat()
            verdicts = [gate.scan(ticket, 700)]
            need(verdicts == ["undecided"], verdicts)
            beat()
            verdicts.append(gate.scan(ticket, 15000 if CONTROL else 700))
            if case == "b":
                gate.p.stdin.close()
                gate.p.terminate()
                gate.p.wait()
            other = Turnstile(sdk, net)
            verdicts += [other.scan(ticket) for _ in range(2 if case == "b" else 1)]
            say(sdk, f"({case})", verdicts)
            if "admit" not in verdicts:
                stuck.append(f"{sdk} ({case})")
    return bool(
        stuck
    ), f"a valid ticket is not admitted after timeouts alone: {stuck}" if stuck else "each ticket was admitted"


run(test)
