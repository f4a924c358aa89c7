"""Spends that the last of three shards accepts just before it dies."""

import os

from harness.core import CannotRun, each, say, wait


def replicas(net):
    """The shard's replicas, with its leader first."""
    return sorted(net.names("aggregator-2-"), key=lambda n: not net.metric(n, "keelstone_aggregator_leader "))


def newest_round(net):
    return int(net.call("GetRound", {}, 2).get("round", 0))


def reach(net, number):
    if not wait(lambda: newest_round(net) >= number, 60, 0.02):
        raise CannotRun(f"round {number} never came")


def pass_rounds(net, count):
    reach(net, newest_round(net) + count)


def new_source(net):
    return net.source(200, 255)


def accept(net, count):
    """Returns the spends that gateway 0 accepts, of so many sent as a round begins."""
    pass_rounds(net, 2)
    answers = each(lambda _: net.spend(new_source(net), return_accepted=True), range(count))
    return [dict(a, deadline=int(a["acceptance"]["deadline"])) for a in answers if a["o"] == "ACCEPTED"]


def lookup(net, source, gateway=0):
    return net.call("Lookup", {"state_id": net.state_id(source).hex(), "nonce": os.urandom(16).hex()}, 40, gateway)


def strand(net, count, follower_first=False):
    """Kills the shard with spends accepted and not certified. Returns them, and the follower that may go first."""
    for _ in range(5):  # a round may take the spends first
        leader, follower, other = replicas(net)
        if follower_first:
            pass_rounds(net, 2)
            net.kill(follower)
        spends = accept(net, count)
        net.kill(leader, follower, other)
        pass_rounds(net, 1)
        answers = each(lambda s: lookup(net, s["source"]), spends)
        if left := [s for s, a in zip(spends, answers, strict=True) if a["o"] != "SPENT"]:
            return left, follower
        net.start(leader, follower, other)
        net.need(net.ready, 60, "the shard to return")
    raise CannotRun("every spend was certified before its shard died")


def count_not_pending(net, spends, gateway=0):
    """How many of these spends' states are called unspent and not pending before their deadlines."""

    def denied(spend):
        a = lookup(net, spend["source"], gateway)
        say(a["o"], "pending:", a.get("pending"), "as of", a.get("as_of_round"), "deadline", spend["deadline"])
        return a["o"] == "UNSPENT" and not a["pending"] and int(a["as_of_round"]) < spend["deadline"]

    return sum(each(denied, spends))
