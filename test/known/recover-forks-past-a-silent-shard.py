"""After a full stop `recover --shard 0` does not wait for the other shards' silent replicas, as shard 0's own would. If only they have the
later rounds, those are certified again, and states are spent twice. Nobody runs `resume`. CONTROL=1 has shard 1 up before the command."""

import os
import shutil
import time

from harness.recovery import CONTROL, Net, main

STAMP = "stamp"


def scenario(n):
    def stop_all():
        for group in (n.names("gateway"), n.names("certifier"), n.names("aggregator")):
            for name in group:
                n.p[name].terminate()
            for name in group:
                n.p[name].wait()
            time.sleep(0.3)

    def snap(
        src, dst
    ):  # a snapshot of a disk keeps inodes. Keelstone looks at one file's, which never changes: so link that one
        return os.link(src, dst) if os.path.basename(src) == STAMP else shutil.copy2(src, dst)

    n.up()
    n.spends(24)
    n.need(n.current, 60, "a current archive")
    time.sleep(2)
    stop_all()
    shutil.copytree(n.dir, n.top + "/snap", copy_function=snap)
    shutil.copytree(n.arch, n.top + "/snap-archive")
    n.say(
        "a snapshot of the site that has the certifiers, the gateway, shard 0 and the archive; shard 1 is at another site"
    )
    n.start(*n.names())
    n.need(n.ready, 60, "the network")
    n.certified.clear()
    n.spends(24)
    first = dict(n.certified)
    sid = n.sid(next(iter(first))).hex()
    time.sleep(2)
    n.run("lookup", "--network", n.file, "--state-id", sid, "--out", n.top + "/first.proof")
    stop_all()
    late = n.names("aggregator-1-")
    for name in n.names():
        if name not in late:
            shutil.rmtree(f"{n.dir}/{name}")
            os.rename(f"{n.top}/snap/{name}", f"{n.dir}/{name}")
    shutil.rmtree(n.arch)
    os.rename(n.top + "/snap-archive", n.arch)
    for name in n.names("aggregator-0-"):
        shutil.rmtree(f"{n.dir}/{name}")
    n.say(
        "that site goes back to its snapshot, and shard 0's disks are lost. Shard 1 has its newest disks, with round",
        max(r for _, r in first.values()),
    )
    n.start(*[x for x in n.names() if CONTROL or x not in late])
    time.sleep(3)
    n.say("shard 1's machines are", "up" if CONTROL else "not up yet")
    code, text = n.op("recover", "--shard", 0, "--timeout", "40s", limit=60)
    if code != 0:
        return False, "RIGHT: recover refused or waited"
    time.sleep(2)
    answers = n.each(lambda s: n.spend(s, 4), first)
    twice = [s for s, a in zip(first, answers) if a["o"] == "CERTIFIED"]
    n.say(
        "spending the",
        len(first),
        "states again, to new payloads:",
        {o: sum(a["o"] == o for a in answers) for o in {a["o"] for a in answers}},
    )
    for s, a in zip(first, answers):
        if s in twice[:3]:
            n.say(
                "state",
                n.sid(s).hex()[:12],
                "first",
                first[s][0][:12],
                "round",
                first[s][1],
                "| now",
                a.get("payload", "")[:12],
                "round",
                a["round"],
            )
    if twice:
        n.run("lookup", "--network", n.file, "--state-id", n.sid(twice[0]).hex(), "--out", n.top + "/second.proof")
        n.say(
            "verify:",
            n.run("verify", "--network", n.file, n.top + "/second.proof").stdout.strip()[:200].replace("\n", " | "),
        )
    n.start(*late)
    time.sleep(5)
    n.say(
        "shard 1 starts; certifiers that now hold a fork:",
        sum(os.path.exists(f"{n.dir}/{c}/data/forked") for c in n.names("certifier")),
    )
    if not twice:
        return False, "RIGHT: no state was spent twice"
    return (
        True,
        "BUG: %d of %d certified states were certified again with other payloads, though three listed nodes had the later rounds and nobody ran `resume`"
        % (len(twice), len(first)),
    )


main(Net("--round", "250ms", "--shards", 2), scenario)
