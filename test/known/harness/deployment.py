"""Processes, metrics and namespaces, for the scripts that try the files of deploy/ and a network's surroundings."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

K = os.environ.get("KEELSTONE") or (print("COULD NOT RUN: set KEELSTONE"), sys.exit(2))
BASE, CONTROL = int(os.environ.get("BASE_PORT", "20000")), os.environ.get("CONTROL") == "1"
ENV = {k: v for k, v in os.environ.items() if "proxy" not in k.lower() and not k.startswith("AWS_")}
T0, procs, undo, top = time.time(), {}, [], tempfile.mkdtemp(prefix="ks-")
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class CannotRun(Exception):
    pass


def say(*a):
    print("%6.1f" % (time.time() - T0), *a, flush=True)


def sh(*a):
    subprocess.run(a, check=True, stdout=subprocess.DEVNULL)


def ks(*a, timeout=60):
    r = subprocess.run([K, *map(str, a)], capture_output=True, text=True, timeout=timeout, env=ENV)
    return r.returncode, (r.stdout + r.stderr).strip()


def must(*a):
    code, text = ks(*a)
    if code:
        raise CannotRun(text)
    return text


def spawn(name, *a):
    procs[name] = subprocess.Popen(a, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=ENV)


def kill(*names):
    for n in names:
        procs[n].kill()
    for n in names:
        procs[n].wait()


def metric(folder, name):
    try:
        admin = json.load(open(folder + "/config.json"))["admin_listen"]
        return float(
            re.search(
                "^" + re.escape(name) + " (.*)$", web.open(f"http://{admin}/metrics", timeout=4).read().decode(), re.M
            )[1]
        )
    except (OSError, TypeError):
        return None


def until(test, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if test():
            return True
        time.sleep(0.3)
    return False


def private(*flags):
    """Runs this script again in namespaces of its own, which end with it."""
    if os.environ.get("IN_NAMESPACE"):
        return
    if subprocess.run(["unshare", *flags, "true"]).returncode:
        print("COULD NOT RUN: it needs root, for unshare")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", *flags, sys.executable, *sys.argv], dict(os.environ, IN_NAMESPACE="1"))


def run(main):
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try:
        code, verdict = main()
    except Exception as e:
        if not isinstance(e, CannotRun):
            traceback.print_exc()
        code, verdict = 2, f"COULD NOT RUN: {e}"
    finally:
        kill(*procs)
        for f in reversed(undo):
            f()
        shutil.rmtree(top, ignore_errors=True)
    print(verdict)
    sys.exit(code)
