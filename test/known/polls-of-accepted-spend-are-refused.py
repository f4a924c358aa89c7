"""In an overload, polls and retries of an accepted spend should pass on any gateway. Spends are accepted through
one gateway, and each is asked about once at the other, which is overloaded. `keelstone lookup` is refused at its Hello.
On an open stream the polls pass, but not in the second after the followers stall, with the leader sound.
CONTROL=1 has no overload."""

import collections
import signal
import socket
import time

from harness.clients import CONTROL, Spend, Stream, accept, busy_network, run, say


def test():
    net, token, begin = busy_network("--certify-delay", "2s")
    stream = Stream(token)
    wrong = {}
    if not CONTROL:
        begin()

    def judge(case, answers):
        say(f"{case}: {dict(collections.Counter(answers))}")
        refused = sum("overloaded" in a for a in answers)
        if refused > len(answers) / 10:
            wrong[case] = f"{refused} of {len(answers)}"

    answers = []
    for _ in range(20):
        spend = Spend()
        s, _ = accept(net, token, [spend])
        out = net.lookup(spend, "--token", token, "--gateway", net.url(0), "--timeout", "5s")
        answers.append(out.get("outcome") or out["error"].replace(spend.state, "S"))
        s.s.shutdown(socket.SHUT_RDWR)
        time.sleep(0.2)
    judge("keelstone lookup", answers)
    spends = [Spend() for _ in range(100)]
    accept(net, token, spends)
    judge("on a stream", stream.wait(stream.lookups(spends)))
    leader = next(n["name"] for n in net.status("--gateway", net.url(1))["nodes"] if n["leader"])
    answers = []
    for follower in [n for n in net.names("aggregator") if n != leader] * 2:
        spends = [Spend() for _ in range(50)]
        accept(net, token, spends)
        time.sleep(0.1)
        net.signal(signal.SIGSTOP, follower)
        tags = stream.lookups(spends)
        time.sleep(1)
        net.signal(signal.SIGCONT, follower)
        answers += stream.wait(tags)
        time.sleep(3)
    judge("on a stream, while one follower stalls for a second", answers)
    return bool(wrong), f"first polls of accepted spends were refused: {wrong}" if wrong else "the polls passed"


run(test)
