"""`recover` is killed once the certifiers have suspended a shard, which then comes back. Run again as the runbook says, while the archive
cannot be read, it refuses before it looks for the suspension, so the intact shard stays stopped. CONTROL=1 kills it before the suspension."""

import subprocess
import time

from harness.recovery import CONTROL, CannotRun, K, Net, main


def scenario(n):
    n.up()
    n.spends(24)
    n.need(n.current, 60, "a current archive")
    shard = n.names("aggregator-0-")
    n.kill(*shard)
    n.say("shard 0's machines are off; their disks are intact")
    p = subprocess.Popen(
        [K, "recover", "--dir", n.dir, "--shard", "0"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    n.others.append(p)
    files = [f"{n.dir}/{c}/data" for c in n.names("certifier")]
    end = time.time() + 60
    import glob

    def stored():
        return sum(bool(glob.glob(f + "/suspension") + glob.glob(f + "/*/suspension")) for f in files)

    if CONTROL:
        time.sleep(5)
    while not CONTROL and stored() < 5 and time.time() < end and p.poll() is None:
        time.sleep(0.002)
    p.kill()
    p.wait()
    n.say("recover is killed;", stored(), "certifiers have stored the suspension")
    if not CONTROL and (stored() < 3 or n.status() == {}):
        raise CannotRun("the kill missed")
    n.outage()
    n.start(*shard)
    time.sleep(1)
    n.run("resume", "--last-state", *[f"{n.dir}/{a}" for a in shard])
    time.sleep(7)
    n.say("shard 0 is back")
    code, text = n.op("recover", "--shard", 0, "--timeout", "20s")
    n.say(n.run("roster", "publish", "--dir", n.dir).stdout.strip())
    time.sleep(5)
    st = n.status()
    n.say(
        "paused:",
        st.get("paused"),
        {x["name"]: (x["ready"], x.get("detail", "")) for x in st.get("nodes") or [] if x["name"].endswith("-0")},
    )
    if n.spends(8):
        return False, "RIGHT: the shard takes spends"
    n.outage_ends()
    time.sleep(8)
    n.say("with the archive back:")
    n.spends(8)
    n.op("recover", "--shard", 0, "--timeout", "30s")
    n.wait(n.ready, 15)
    n.spends(8)
    return (
        True,
        "BUG: every node is up on an intact disk and recover was run again, but it refused and left the network stopped",
    )


main(Net("--round", "250ms"), scenario)
