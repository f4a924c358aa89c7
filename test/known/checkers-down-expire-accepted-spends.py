"""With the checkers of three seats down, an idle shard keeps rounds going, and other shards' accepted spends expire.

Two shards, one checker a seat. All seven certifiers and every replica stay up. The checkers of three seats are
killed for 14 s, and a spend for shard 1 is sent just afterwards. CONTROL=1 kills the three certifiers instead of
their checkers: rounds then pause, and the same spend is certified once they are back.
"""

import threading
import time

from harness.committee import (
    CONTROL,
    CannotRun,
    all_ready,
    begin,
    call,
    finish,
    kill,
    new_spend,
    say,
    start,
    status,
    until,
)


def main():
    begin("--shards", 2, "--checkers", 1)
    time.sleep(2)
    state, spend = new_spend(lambda state: state[0] >= 128)
    victims = [f"certifier-{i}" if CONTROL else f"checker-{i}-0" for i in range(3)]
    if not CONTROL:
        kill(*victims)
    first = call("Spend", {**spend, "return_accepted": True})
    if CONTROL:
        kill(*victims)
    if first.get("outcome") != "OUTCOME_ACCEPTED":
        return 0, f"RIGHT: the spend was not accepted ({first.get('outcome')})"
    deadline = int(first["acceptance"]["deadline"])
    say("killed", victims, "| accepted, with deadline", deadline)
    final = {}
    waiter = threading.Thread(target=lambda: final.update(call("Spend", spend, 60)))
    waiter.start()
    time.sleep(14)
    s = status()
    say("round", s["round"], "| down:", [n["name"] for n in s["nodes"] if not n["up"]])
    start(*victims)
    if not until(all_ready, 40):
        raise CannotRun("the network did not come back")
    waiter.join()
    time.sleep(3)
    after = call("Lookup", {"state_id": state})
    say(
        "the client heard",
        final.get("outcome"),
        "| a later lookup says",
        after.get("outcome"),
        "as of round",
        after.get("as_of_round"),
    )
    if after.get("outcome") == "OUTCOME_SPENT":
        return 0, "RIGHT: the accepted spend was certified"
    if after.get("outcome") == "OUTCOME_UNSPENT" and int(after["as_of_round"]) >= deadline:
        return 1, "BUG: an accepted spend expired, though its shard and all seven certifiers were up and nobody lied"
    raise CannotRun(f"no verdict: {after}")


finish(main)
