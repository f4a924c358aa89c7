"""`recover --shard 0` is killed just after it publishes its roster, and the committee comes back on disk snapshots. The rerun skips every check
against the archive and the nodes, and has a round certified again that the archive holds. CONTROL=1 leaves out the first, killed run."""

import os
import shutil
import subprocess
import time

from harness.recovery import CONTROL, CannotRun, K, Net, main


def scenario(n):
    def snap(
        src, dst
    ):  # a snapshot of a disk keeps inodes. Keelstone looks at one file's, which never changes: so link that one
        return os.link(src, dst) if os.path.basename(src) == "stamp" else shutil.copy2(src, dst)

    n.up()
    n.spends(24)
    n.need(n.current, 60, "a current archive")
    time.sleep(1)
    site = n.names("certifier") + n.names("gateway")
    n.kill(*n.names())
    for name in site:
        shutil.copytree(f"{n.dir}/{name}", f"{n.top}/snap/{name}", copy_function=snap)
    n.say("a snapshot of the certifiers' and the gateway's disks")
    n.start(*n.names())
    n.need(n.ready, 60, "the network")
    n.spends(24)
    time.sleep(3)
    n.destroy("aggregator-0-")
    time.sleep(1)
    before = n.status()
    n.say("newest round", before["round"], "with", before["leaves"], "leaves")
    if not CONTROL:
        p = subprocess.Popen(
            [K, "recover", "--dir", n.dir, "--shard", "0"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        n.others.append(p)
        for line in p.stdout:
            if line.startswith("published roster"):
                break
        else:
            raise CannotRun("recover published no roster")
        p.kill()
        p.wait()
        n.say("recover is killed as it says:", line.strip())
    n.kill(*site)
    for name in site:
        shutil.rmtree(f"{n.dir}/{name}")
        os.rename(f"{n.top}/snap/{name}", f"{n.dir}/{name}")
    n.start(*site)
    time.sleep(3)
    old = n.status()
    n.say(
        "the certifiers and the gateway go back to the snapshot, at round",
        old["round"],
        "; the archive is untouched and readable",
    )
    # The new folders are not started within these 20 s, as when they have to be copied to their machines.
    r = n.run("recover", "--dir", n.dir, "--shard", 0, "--timeout", "20s")
    text = r.stdout.replace(n.top, "")
    n.say(
        "recover -> exit",
        r.returncode,
        *["\n         | " + row[:250] for row in text.splitlines() if not row.startswith("wrote")],
    )
    time.sleep(1)
    st = n.status()
    n.say(
        "the network's newest round:",
        st.get("round"),
        "with",
        st.get("leaves"),
        "leaves, root",
        st.get("root", "")[:12],
    )
    if (
        st.get("round", 0) <= old["round"] + 1
        and "the archive has round" in text
        or st.get("round", 0) >= before["round"]
    ):
        return False, "RIGHT: no round was certified again"
    n.start_new()
    time.sleep(8)
    now = n.status()
    n.say(
        "with the new replicas started: round",
        now.get("round"),
        "paused",
        now.get("paused"),
        "| certifiers that hold a fork:",
        sum(os.path.exists(f"{n.dir}/{c}/data/forked") for c in n.names("certifier")),
    )
    n.spends(8)
    c = n.check()
    if "different rounds" not in c.stdout + text and not any(os.path.exists(f"{n.dir}/{x}/data/forked") for x in site):
        raise CannotRun("no second certificate was seen")
    return True, "BUG: the rerun had round %d certified a second time, though the archive has round %d" % (
        st["round"],
        before["round"],
    )


main(Net("--round", "250ms"), scenario)
