"""With three certifiers dead, new spends are not refused for about 1.5 s. They are logged, and certified later.

The three are killed, so their connections break at once. Spends are sent from 300 ms after the last has exited.
Right: each is refused, and stays unspent when the three return. CONTROL=1 sends them from 3 s after.
"""

import time

from harness.core import CONTROL, each, main, say, tally


def test(net):
    net.up()
    net.spends(24)
    three = net.names("certifier")[-3:]
    net.kill(*three)
    lost_at = time.time()

    def send(delay):
        time.sleep(max(0, lost_at + delay - time.time()))
        return dict(net.spend(timeout=8), delay=delay)

    answers = each(send, [(3 if CONTROL else 0.3) + i / 10 for i in range(24)])
    say("answers:", " ".join("%.1f:%s" % (a["delay"], a["o"]) for a in answers))
    net.start(*three)
    net.need(net.ready, 60, "rounds to resume")
    time.sleep(3)
    taken = [a for a in answers if a["o"] != "REFUSED" or net.lookup(a["source"])["o"] != "UNSPENT"]
    if not taken:
        return False, "all %d were refused" % len(answers)
    later = tally(net.lookup(a["source"])["o"] for a in taken)
    return True, "%d spends, sent up to %.1f s after the third certifier died, were not refused, and are now %s" % (
        len(taken),
        max(a["delay"] for a in taken),
        later,
    )


main(test)
