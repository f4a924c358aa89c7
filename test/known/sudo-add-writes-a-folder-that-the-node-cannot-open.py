"""A user owns the network's folder and runs `keelstone up`, which starts new folders by itself. Root runs CMD (`gateway add`), umask 022.
Right: it ends, and that user's next command works. CONTROL=1 runs it as that user."""

import os
import shutil
import subprocess

import harness.core as c
from harness.core import CONTROL, main, must, run, say

AS = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def test(net):
    os.umask(0o22)
    net.init()
    K = c.K = shutil.copy(c.K, net.top + "/keelstone")
    must("chown", "-R", "65534:65534", net.top)
    up = subprocess.Popen(
        [*AS, K, "up", "--dir", net.dir], stdout=open(net.top + "/up.err", "w"), stderr=subprocess.STDOUT
    )
    try:
        net.need(lambda: (s := net.status()).get("nodes") and all(n["ready"] for n in s["nodes"]), 60, "ready")
        cmd = os.environ.get("CMD", "gateway add").split()
        a = run(*(AS if CONTROL else []), K, *cmd, "--dir", net.dir, "--timeout", "12s")
        say(cmd, a.returncode, (a.stdout + a.stderr)[-300:])
        say("root's:", run("find", net.dir, "-maxdepth", 2, "-uid", 0, "-printf", "%P %m, ").stdout)
        say("up:", up.poll(), open(net.top + "/up.err").read()[-300:])
        b = run(*AS, K, *cmd, "--dir", net.dir, "--timeout", "12s")
        say("again as the owner:", b.returncode, b.stderr[-200:])
        return bool(
            a.returncode or b.returncode
        ), f"root's command exits with {a.returncode}, and the owner's with {b.returncode}"
    finally:
        up.terminate()
        up.wait()


main(test)
