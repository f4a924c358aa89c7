"""A gateway is overloaded. A caller with no token, within its default rate, looks up the states of five
accepted spends until it is refused. Their owner's first polls are then refused like any lookup, while those of five
other spends pass.
CONTROL=1 has the stranger ask about other states."""

import collections
import time

from harness.clients import CONTROL, Spend, Stream, accept, busy_network, need, run, say, until


def test():
    net, token, begin = busy_network()
    owner, stranger = Stream(token), Stream()
    begin()
    known, others = [Spend() for _ in range(5)], [Spend() for _ in range(5)]
    accept(net, token, known + others)
    for spend in known:  # a pass is used only when a request would be refused, so this goes by refusals
        refusals, end = 0, time.time() + 25
        while refusals < 30 and time.time() < end:
            refusals += sum(
                a.startswith("refused")
                for a in stranger.wait(stranger.lookups([Spend() for _ in range(10)] if CONTROL else [spend] * 10))
            )
            time.sleep(0.25)
    say("the stranger's lookups:", dict(collections.Counter(stranger.final.values())))
    refused = collections.Counter()
    for _ in range(12):  # fewer polls than the 15 that are promised. Only those count that meet the overload
        until(lambda: net.refused_share() > 0.7, 8, 0.05)
        no = [a.startswith("refused") for a in owner.wait(owner.lookups(known + others + [Spend() for _ in range(5)]))]
        time.sleep(0.5)
        if sum(no[10:]) >= 3:
            refused.update(polls=5, known=sum(no[:5]), others=sum(no[5:10]), fresh=sum(no[10:]))
    say(dict(refused))
    need(refused["fresh"] >= refused["others"] + 10, "the overload was too slight")
    return (
        refused["known"] > (refused["others"] + refused["fresh"]) / 2,
        f"of {refused['polls']} polls each, the owner was refused {refused['known']} times for the states that the stranger knew, and {refused['others']} for the others",
    )


run(test)
