"""A local network, and programs that are built on the Go and TypeScript SDKs."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

K, BASE, CONTROL = os.environ["KEELSTONE"], int(os.environ.get("BASE_PORT", "18400")), os.environ.get("CONTROL") == "1"
SRC = os.path.abspath(os.environ.get("SRC", "."))
TOP = tempfile.mkdtemp(prefix="ks-")
NET = TOP + "/net"
FILE = NET + "/network.json"
procs, nodes, litter = [], {}, []


class CannotRun(Exception):
    pass


def spawn(*args, **kw):
    p = subprocess.Popen([str(a) for a in args], **kw)
    procs.append(p)
    return p


def start(*names):
    for n in names:
        nodes[n] = spawn(K, "node", f"{NET}/{n}", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def kill(*names):
    for n in names:
        nodes[n].kill()
        nodes[n].wait()


def keelstone(*args, timeout=60):
    r = subprocess.run([K, *map(str, args), "--json"], capture_output=True, text=True, timeout=timeout)
    try:
        return r.returncode, json.loads(r.stdout)
    except ValueError:
        return r.returncode, {"error": r.stdout + r.stderr}


def ready(wait=60):
    end = time.time() + wait
    while time.time() < end:
        _, st = keelstone("status", "--network", FILE, "--timeout", "3s")
        if st.get("nodes") and all(n["ready"] for n in st["nodes"]) and not st["paused"]:
            return
        time.sleep(0.3)
    raise CannotRun("the network did not become ready")


def network(*flags, before_start=None):
    rc, out = keelstone("init", "--dir", NET, "--base-port", BASE, *flags)
    if rc:
        raise CannotRun(out)
    if before_start:
        before_start()
    start(*[n for n in os.listdir(NET) if n.split("-")[0] in ("certifier", "aggregator", "gateway")])
    ready()


def node(name, text, *args, flags=(), **kw):
    """Runs a program that imports the built SDK."""
    if not os.path.exists(TOP + "/node_modules"):
        os.symlink(SRC + "/node_modules", TOP + "/node_modules")
    open(f"{TOP}/{name}", "w").write(text)
    return spawn("node", *flags, f"{TOP}/{name}", *args, text=True, cwd=TOP, **kw)


def gobuild(text):
    """Builds a program that imports the Go client."""
    folder = tempfile.mkdtemp(prefix="app", dir=SRC)
    litter.append(folder)
    open(folder + "/main.go", "w").write(text)
    r = subprocess.run(["go", "build", "-o", TOP + "/app", "."], cwd=folder, capture_output=True, text=True)
    shutil.rmtree(folder)
    if r.returncode:
        raise CannotRun(r.stderr)
    return TOP + "/app"


def run(main):
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try:
        bug, verdict = main()
        code, verdict = int(bug), ("BUG: " if bug else "OK: ") + verdict
    except Exception as e:
        code, verdict = 2, f"COULD NOT RUN: {e!r}"
    finally:
        for p in procs:
            if p.poll() is None:
                p.kill()
                p.wait()
        for d in [TOP, *litter]:
            shutil.rmtree(d, ignore_errors=True)
    print(f"load average {os.getloadavg()[0]:.0f}")
    print(verdict)
    sys.exit(code)
