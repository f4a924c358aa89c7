"""A network that is run by the operator's commands, each printed with its output."""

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
