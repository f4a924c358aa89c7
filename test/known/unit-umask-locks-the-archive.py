"""A folder archive on a share that a group may write (mode 2770). The nodes run as one member of that group, with the
UMask of deploy/systemd/keelstone@.service, and the operator is another. Once `status` calls the archive current, shard 0
loses every disk. The operator's `archive check` and `recover` should work.
CONTROL=1 runs the nodes as the operator's own user. It needs root, setpriv and $SRC, and a $TMPDIR that other users can enter."""

import os
import re
import shutil
import subprocess
import time

from harness.deployment import BASE, CONTROL, ENV, CannotRun, K, kill, ks, must, procs, run, say, sh, spawn, top, until

NODES, OPERATOR, GROUP = 64002 if CONTROL else 64001, 64002, 64000


def as_user(uid, umask):
    return [
        "setpriv",
        f"--reuid={uid}",
        f"--regid={GROUP}",
        "--clear-groups",
        "sh",
        "-c",
        f'umask {umask}; exec "$@"',
        "sh",
        top + "/keelstone",
    ]


def main():
    unit = os.environ.get("SRC", "") + "/deploy/systemd/keelstone@.service"
    if not os.path.exists(unit) or os.getuid():
        raise CannotRun("it needs root and $SRC")
    umask = (re.findall(r"^UMask=(\d+)", open(unit).read(), re.M) or ["0022"])[0]
    os.chdir(top)
    shutil.copy(K, "keelstone")
    os.chown(top, OPERATOR, GROUP)
    os.chmod(top, 0o750)
    ENV["TMPDIR"] = top
    os.mkdir("share")
    os.chown("share", OPERATOR, GROUP)
    os.chmod("share", 0o2770)

    def operator(*a, timeout=60):
        try:
            r = subprocess.run(
                as_user(OPERATOR, "0022") + list(map(str, a)), capture_output=True, text=True, env=ENV, timeout=timeout
            )
        except subprocess.TimeoutExpired:
            return None, "still waiting"
        return r.returncode, (r.stdout + r.stderr).strip()

    code, text = operator("init", "--dir", "net", "--archive", "share", "--base-port", BASE)
    if code:
        raise CannotRun(text)
    names = sorted(n for n in os.listdir("net") if n.split("-")[0] in ("certifier", "aggregator", "gateway"))
    sh("cp", "-a", "net", "nodes")
    sh("chown", "-R", f"{NODES}:{GROUP}", "nodes")
    for n in names:
        spawn(n, *as_user(NODES, umask), "node", "nodes/" + n)
    network = "--network", "net/network.json"
    must("keygen", "--out", "key")
    until(lambda: ks("status", *network, "--require", "all", "--timeout", "2s")[0] == 0, 40)
    must("spend", *network, "--key", "key", "--source", "11" * 32, "--payload", "22" * 32)
    time.sleep(2)
    if not until(lambda: re.search(r"archive +current", ks("status", *network)[1]), 60):
        raise CannotRun("the archive never became current")
    say(
        f"the archive is current; with umask {umask}, its folder rounds/ has mode {os.stat('share/rounds').st_mode & 0o777:o}"
    )
    checked, text = operator("archive", "check", *network, "--archive", "share", "--timeout", "10s")
    say("archive check exits with", checked, "|", text.splitlines()[-1][:170])
    kill(*[n for n in names if n.startswith("aggregator")])
    procs["recover"] = p = subprocess.Popen(
        as_user(OPERATOR, "0022") + "recover --dir net --shard 0".split(),
        stdout=open("recover.txt", "w"),
        stderr=subprocess.STDOUT,
        env=ENV,
    )
    until(lambda: p.poll() is not None or "aggregator-0-0" in open("recover.txt").read(), 70)
    text = open("recover.txt").read().strip()
    say("recover:", text.splitlines()[-1][:170])
    if checked or p.poll():
        return 1, "BUG: the archive is current, and the operator can neither check it nor recover from it"
    return 0, "OK: the operator can read the archive"


run(main)
