"""A service's user keeps a proof with mode 0600. Root refreshes it in place (sudo, or cron). The file must still be its owner's, as in 87f357c.
It also shows that `spend --out` into a folder that it cannot write spends first and fails afterwards. Needs root. CONTROL=1: the file is root's own."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

K = os.environ["KEELSTONE"]
BASE = int(os.environ.get("BASE_PORT", "24000"))
CONTROL = os.environ.get("CONTROL") == "1"
TOP = tempfile.mkdtemp(prefix="ks-")
NET = TOP + "/net"
PROCS = []
T0 = time.time()


class Cannot(Exception):
    pass


def say(*a):
    print("%5.1f" % (time.time() - T0), *a, flush=True)


def spawn(*a, log=None):
    out = open(log, "a") if log else subprocess.PIPE
    p = subprocess.Popen([K, *map(str, a)], stdout=out, stderr=subprocess.STDOUT, text=True)
    PROCS.append(p)
    return p


def ks(*a, must=False, quiet=False, limit=100):
    r = subprocess.run([K, *map(str, a)], capture_output=True, text=True, timeout=limit)
    if not quiet:
        say(
            "$ keelstone",
            *[str(x).replace(TOP + "/", "") for x in a],
            "-> exit",
            r.returncode,
            "|",
            " / ".join(
                (r.stdout + r.stderr if r.returncode else r.stderr + r.stdout)
                .replace(TOP + "/", "")
                .strip()
                .splitlines()[-2:]
            )[-330:],
        )
    if must and r.returncode:
        raise Cannot(f"{a[0]} failed: {r.stderr[-300:]}")
    return r


def js(*a, **k):
    return json.loads(ks(*a, "--json", quiet=True, **k).stdout)


def node(folder):
    return spawn("node", folder, log=TOP + "/nodes.log")


def until(what, test, secs=60):
    end = time.time() + secs
    while time.time() < end:
        if test():
            return True
        time.sleep(0.2)
    if what:
        raise Cannot("timed out waiting for " + what)
    return False


def status():
    return js("status", "--network", NET + "/network.json", "--timeout", "3s")


def ready(but=()):
    s = status()
    return bool(s.get("nodes")) and not s["paused"] and all(n["ready"] for n in s["nodes"] if n["name"] not in but)


def roster(d=None):
    return js("roster", "show", "--dir", d or NET)


def spend(*flags, source=None, payload=None):
    key = TOP + "/owner.key"
    if not os.path.exists(key):
        ks("keygen", "--out", key, must=True, quiet=True)
    return js(
        "spend",
        "--network",
        NET + "/network.json",
        "--key",
        key,
        "--source",
        source or os.urandom(32).hex(),
        "--payload",
        payload or os.urandom(32).hex(),
        *flags,
    )


def run(main):
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try:
        code, verdict = main()
    except Exception as e:
        if not isinstance(e, Cannot):
            traceback.print_exc()
        code, verdict = 2, f"COULD NOT RUN: {e}"
    finally:
        for p in PROCS:
            if p.poll() is None:
                p.send_signal(signal.SIGCONT)
                p.terminate()
        for p in PROCS:
            try:
                p.wait(15)
            except subprocess.TimeoutExpired:
                p.kill()
                p.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(TOP, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(code)


def main():
    ks("init", "--dir", NET, "--base-port", BASE, must=True, quiet=True)
    for n in os.listdir(NET):
        if n.startswith(("cert", "agg", "gate")):
            node(f"{NET}/{n}")
    until("the network", ready, 100)
    f = TOP + "/proof.json"
    uid = 0 if CONTROL else 65534
    if spend("--out", f).get("outcome") != "certified":
        raise Cannot("spend")
    os.chown(f, uid, uid)
    os.chmod(f, 0o600)
    ks("refresh", "--network", NET + "/network.json", f, "--out", f, must=True)
    now = os.stat(f)
    say("owner", uid, "->", now.st_uid, "mode", oct(now.st_mode))
    os.mkdir(TOP + "/ro")
    open(TOP + "/ro/p.json", "w").close()
    os.chmod(TOP + "/ro", 0o555)
    r = subprocess.run(
        [
            "setpriv",
            "--bounding-set=-dac_override",
            K,
            "spend",
            "--network",
            NET + "/network.json",
            "--key",
            TOP + "/owner.key",
            "--source",
            "11" * 32,
            "--payload",
            "22" * 32,
            "--out",
            TOP + "/ro/p.json",
        ],
        capture_output=True,
        text=True,
    )
    say(
        "a writable file in a read-only folder: exit",
        r.returncode,
        (r.stdout + r.stderr).strip()[-300:],
        "| a rival gets",
        spend(source="11" * 32).get("outcome"),
    )
    return (
        (0, "OK: the proof is still its owner's")
        if now.st_uid == uid
        else (1, "BUG: the proof is now root's with mode 0600, so its owner cannot read it")
    )


run(main)
