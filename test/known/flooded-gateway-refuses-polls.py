"""A flooded gateway on starved cores refuses lookups of spends that another gateway has had accepted.

Promise: in an overload, polls of an accepted spend pass at any gateway.
It polls by command, on an open stream, and while a follower stalls, with the flood's token and with another.
It is a race, and its cause is not known. CONTROL=1 leaves the flood out.
"""

import json
import os
import signal
import socket
import time

from harness import stream
from harness.core import CONTROL, CannotRun, K, main, run, say, wait


def accept(net, token, count):
    """Has new spends accepted through the quiet gateway. Returns their states, and the stream."""
    sources, s = [net.source() for _ in range(count)], stream.Stream(net.gateways[1], token)
    tags = s.send([stream.spend(net, source) for source in sources])
    if not wait(lambda: s.accepted >= set(tags), 10, 0.01):
        raise CannotRun(f"spends were not accepted: {set(s.ends.values())}")
    return [net.state_id(source) for source in sources], s


def by_command(net, token):
    for _ in range(20):
        (state,), s = accept(net, token, 1)
        where = "--network", net.file, "--token", token, "--gateway", "http://" + net.gateways[0]
        r = run(K, "lookup", *where, "--state-id", state.hex(), "--timeout", "5s", "--json")
        answer = json.loads(r.stdout)
        yield answer.get("outcome") or answer["error"]
        s.socket.shutdown(socket.SHUT_RDWR)
        time.sleep(0.2)


def on_a_stream(net, token, polls):
    states, _ = accept(net, token, 100)
    return polls.reasons(polls.send([*map(stream.lookup, states)]))


def beside_a_stall(net, token, polls):
    r = run(K, "status", "--network", net.file, "--gateway", "http://" + net.gateways[1], "--json")
    leader = next(n["name"] for n in json.loads(r.stdout)["nodes"] if n["leader"])
    for follower in [n for n in net.names("aggregator") if n != leader] * 2:
        states, _ = accept(net, token, 50)
        time.sleep(0.1)
        net.send(signal.SIGSTOP, follower)
        tags = polls.send([*map(stream.lookup, states)])
        time.sleep(1)
        net.send(signal.SIGCONT, follower)
        yield from polls.reasons(tags)
        time.sleep(3)


def refused(reasons):
    return sum("overloaded" in reason for reason in reasons) / len(reasons)


def test(net):
    os.environ["GOMAXPROCS"] = "2"
    net.init("--gateways", 2, "--certify-delay", "2s")
    tokens = {"the flood's token": net.new_token("crowd", 2_000_000), "another token": net.new_token("wallet", 5000)}
    net.start("gateway-0", under=("env", "GOMAXPROCS=1"))
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    probe = stream.Stream(net.gateways[0], tokens["the flood's token"])

    def overloaded():
        return (
            CONTROL or refused(probe.reasons(probe.send([stream.lookup(os.urandom(32)) for _ in range(40)]), 5)) > 0.7
        )

    if not CONTROL:
        stream.flood(net.gateways[0], tokens["the flood's token"])
        net.need(overloaded, 40, "an overload")
        time.sleep(4)
    wrong = []
    for name, token in tokens.items():
        polls = stream.Stream(net.gateways[0], token)
        for way, more in (by_command, ()), (on_a_stream, (polls,)), (beside_a_stall, (polls,)):
            share = refused(list(way(net, token, *more)))
            case = f"{share:.0%} {way.__name__.replace('_', ' ')} with {name}"
            say("refused:", case)
            if share > 0.1:
                wrong.append(case)
            net.need(overloaded, 40, "the overload to go on")
    return bool(wrong), "polls were refused: " + ", ".join(wrong) if wrong else "the polls passed"


main(test)
