"""A gate admits once its receipt is merely accepted. If the ticket's shard then goes down for ten rounds, the receipt
expires, and nothing sends it again. A backup from during that scan then admits the ticket a second time. No gateway lies.
CONTROL=1 has the same outage and restore, but the outage begins after the receipt's round."""

import os
import shutil
import time

from harness.gate import CONTROL, SDKS, Net, Turnstile, need, restore, run, say, state_of, tmp, until


def test():
    net = Net("--replicas", 1, "--shards", 2).up()
    twice = []
    for sdk in SDKS:
        gate = Turnstile(sdk, net)
        need(gate.scan(sdk + "-first") == "admit", "the first ticket was not admitted")
        ticket = next(t for t in (f"{sdk}-{i}" for i in range(99)) if state_of(t)[0] in "89abcdef")
        copy = tmp("copy-" + sdk)
        gate.begin(ticket)
        need(
            until(lambda: [f for f in os.listdir(gate.folder) if os.path.getsize(gate.folder + "/" + f)], 5, 0.01),
            "no record",
        )
        shutil.copytree(gate.folder, copy)
        verdicts = [gate.verdict()]
        if CONTROL:
            time.sleep(4)
        shard = net.names("aggregator-1")
        net.kill(*shard)
        need(verdicts == ["admit"], verdicts)
        first = net.status()["round"]
        need(until(lambda: net.status().get("round", 0) > first + 13, 60), "rounds stopped")
        net.up()
        verdicts.append(gate.scan(ticket))
        restore(gate, copy)
        gate = Turnstile(sdk, net)
        verdicts.append(gate.scan(ticket))
        say(sdk, "first scan, a scan after the outage, and one after the restore:", verdicts)
        if verdicts.count("admit") > 1:
            twice.append(sdk)
    return bool(twice), f"one ticket was admitted twice by: {twice}" if twice else "each ticket was admitted once"


run(test)
