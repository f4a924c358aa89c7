"""A second copy of the operator's folder has moved a dead replica of shard 0, whose folder is lost, and has split the shard. Its replicas run, and give their data
willingly. `operator rotate` waits, and says "or --force, if that folder is lost". The operator does that. Shard 1 must keep its certified states (--force is for replicas
that "will not give it up"). New replicas copy at 4 Mbit/s, so that this small tree takes a while. CONTROL=1: the folder is not lost, and no --force is needed."""

import shutil

from harness.machines import (
    CONTROL,
    NET,
    TOP,
    Cannot,
    brief,
    change,
    config,
    fresh,
    hand_out,
    hosts,
    init,
    js,
    kill,
    put,
    ready,
    run,
    running,
    say,
    sh,
    ship,
    spend,
    start,
    steal,
    until,
)


def main():
    with open(TOP + "/list.csv", "w") as f:
        f.write("state_id,payload\n" + "".join(f"{fresh()},{fresh()}\n" for _ in range(150000)))
    init("--archive", "none", "--sequencer-replicas", 3, "--import", TOP + "/list.csv", "--trust-state-ids")
    thief = steal()
    dead = running("aggregator-0-2")[0]
    kill(dead)
    if not CONTROL:
        shutil.rmtree(dead)
    if change("move", "--node", "aggregator-0-2", "--host", "127.0.66.9", **thief).returncode:
        raise Cannot("move")
    if change(
        "split", "--shard", 0, "--hosts", hosts("theirs", [f"127.0.66.{i}" for i in (1, 2, 3)]), **thief
    ).returncode:
        raise Cannot("split")
    until("every node", ready)
    while True:
        source = fresh()
        r = spend(source, fresh())
        if r.get("outcome") == "certified" and r["state_id"][0] >= "8":
            break
    holders = {config(d)["public_key"] for d in running("aggregator-1", thief["run"])}
    p = change("operator", "rotate", each=hand_out, secs=15)
    if "to start in the old folder" not in p.text:
        raise Cannot("it did not wait for the folder")
    if CONTROL:
        put(NET + "/operator/operator.json", dead)
        start(dead)
    sh("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb")

    def each():
        hand_out()
        for d in ship(go=False):
            port = config(d)["listen"][1:]
            n = int(port) % 1000 + 1
            sh(
                f"tc class add dev lo parent 1: classid 1:{n} htb rate 4mbit quantum 1500 && tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{n}"
            )
            start(d)
            say("started", d)

    p = change(
        "operator", "rotate", *([] if CONTROL else ["--force"]), each=each, shipping=False, secs=120 if CONTROL else 45
    )
    listed = holders & {n["key"] for n in js("roster", "show", "--dir", NET)["nodes"]}
    sh("tc qdisc del dev lo root")
    until(None, ready, 30)
    say(len(listed), "holders are listed;", brief())
    outcome = spend(source, fresh(), "--timeout", "8s").get("outcome")
    say("the certified state, spent again:", outcome)
    if outcome == "conflict":
        return 0, "OK: shard 1 has its leaves"
    if listed:
        raise Cannot("shard 1 does not answer, but has a holder")
    return (
        1,
        f"BUG: the advised --force shut out three willing replicas of another shard before any was copied (exit {p.returncode}); certified states are on no listed node",
    )


run(main)
