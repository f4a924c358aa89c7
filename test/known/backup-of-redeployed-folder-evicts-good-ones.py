"""In the shipped layout data/ is on the same disk as the node's folder. A shard loses those disks, and the folders that init wrote are copied to new ones. The
replicas are left stopped until `recover` is run (STARTED=1 starts them first, which passes). "`backup` refuses a node that has lost its disk and
not yet caught up, so that an empty backup never replaces a good one". The unit's own Exec lines are read from $SRC. CONTROL=1: only data/ is lost."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

K = os.environ["KEELSTONE"]
PORT = int(os.environ.get("BASE_PORT", "20000"))
CONTROL = os.environ.get("CONTROL") == "1"
TOP = tempfile.mkdtemp(prefix="ks-")
NET, FILE = TOP + "/net", TOP + "/net/network.json"
procs, undo = {}, []


class CannotRun(Exception):
    pass


def ks(*args, must=False, program=None, timeout=90, quiet=False):
    r = subprocess.run([program or K, *map(str, args)], capture_output=True, text=True, timeout=timeout)
    r.text = (r.stdout + r.stderr).strip().replace(TOP + "/", "")
    if must and r.returncode:
        raise CannotRun(f"{args[0]}: {r.text}")
    if not must and not quiet:
        print(
            "$ keelstone",
            " ".join(map(str, args)).replace(TOP + "/", "")[:200],
            f"(exit {r.returncode})\n   ",
            r.text[:900].replace("\n", "\n    "),
            flush=True,
        )
    return r


def names(prefix=""):
    return sorted(
        n
        for n in os.listdir(NET)
        if n.startswith(prefix) and n != "operator" and os.path.exists(f"{NET}/{n}/config.json")
    )


def start(*nodes, program=None):
    for n in nodes:
        procs[n] = subprocess.Popen(
            [program or K, "node", f"{NET}/{n}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )


def stop(*nodes, sig=signal.SIGTERM):
    for n in nodes:
        procs[n].send_signal(sig)
    for n in nodes:
        procs.pop(n).wait()


def status(program=None):
    try:
        return json.loads(
            ks("status", "--network", FILE, "--json", "--timeout", "3s", quiet=True, program=program).stdout
        )
    except ValueError:
        return {}


def ready(seconds, program=None):
    end = time.time() + seconds
    while time.time() < end:
        s = status(program)
        if s.get("nodes") and not s["paused"] and all(n["ready"] for n in s["nodes"]):
            return True
        time.sleep(0.3)
    return False


def start_all(program=None):
    start(*names(), program=program)
    if not ready(60, program):
        raise CannotRun("the network did not become ready")


def spend(source, payload, *more, program=None):
    if not os.path.exists(TOP + "/owner.key"):
        ks("keygen", "--out", TOP + "/owner.key", must=True)
    r = ks(
        "spend",
        "--network",
        FILE,
        "--key",
        TOP + "/owner.key",
        "--source",
        "%064x" % source,
        "--payload",
        "%064x" % payload,
        "--json",
        *more,
        quiet=True,
        program=program,
    )
    return json.loads(r.stdout).get("outcome")


def finish(main):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shows, verdict = main()
        code, verdict = int(shows), ("BUG: " if shows else "OK: ") + verdict
    except Exception as e:
        if not isinstance(e, CannotRun):
            traceback.print_exc()
        code, verdict = 2, f"COULD NOT RUN: {e}"
    finally:
        for p in procs.values():
            p.kill()
        for step in reversed(undo):
            step()
        for p in procs.values():
            p.wait()
        shutil.rmtree(TOP, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(code)


NODE = "aggregator-0-2"


def nightly(store):
    with open(os.environ["SRC"] + "/deploy/systemd/keelstone-backup@.service") as unit:
        lines = re.findall(r"^ExecStart(?:Pre)?=(.*)$", unit.read(), re.M)
    for line in lines:
        line = line.replace("%i", NODE).replace("/var/lib/keelstone", NET)
        words = [K if w.endswith("bin/keelstone") else w for w in shlex.split(line)]
        try:
            r = subprocess.run(words, cwd=store, capture_output=True, text=True, timeout=30)
        except subprocess.TimeoutExpired:
            return print("  unit: gave no backup in 30 s")
        if r.stdout or r.stderr:
            print(f"  unit (exit {r.returncode}):", (r.stdout + r.stderr).strip(), flush=True)
        if r.returncode:
            return


def leaves_kept(store):
    kept = {}
    for name in sorted(os.listdir(store)):
        if name.endswith((".backup", ".backup~")):
            kept[name] = json.loads(
                ks("restore", TOP + "/scratch", "--from", f"{store}/{name}", "--json", must=True).stdout
            )["leaves"]
            shutil.rmtree(TOP + "/scratch")
    print("leaves in the kept backups:", kept, flush=True)
    return kept


def main():
    store = TOP + "/backups"
    os.mkdir(store)
    ks("init", "--dir", NET, "--base-port", PORT, "--archive", "none", must=True)
    shutil.copytree(NET, TOP + "/init")
    start_all()
    if [spend(i, 100) for i in (1, 2, 3)] != ["certified"] * 3:
        raise CannotRun("a spend failed")
    time.sleep(2)
    nightly(store), nightly(store)
    if list(leaves_kept(store).values()) != [3, 3]:
        raise CannotRun("the first backups are not whole")
    replicas = names("aggregator")
    stop(*replicas, sig=signal.SIGKILL)
    for n in replicas:
        if CONTROL:
            shutil.rmtree(f"{NET}/{n}/data")
        else:
            shutil.rmtree(f"{NET}/{n}")
            shutil.copytree(f"{TOP}/init/{n}", f"{NET}/{n}")
    if os.environ.get("STARTED") == "1":
        start(*replicas)
        time.sleep(12)
        print("running:")
        nightly(store)
        stop(*replicas)
    print("two nights, stopped:")
    nightly(store), nightly(store)
    if max(leaves_kept(store).values()) < 3:
        return True, "the unit replaced both good backups with ones that have no leaf, and exited with 0"
    return False, "the good backups are still there"


finish(main)
