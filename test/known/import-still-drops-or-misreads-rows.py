"""docs/import.md: "the import stops at the first [row] that it cannot read". Each list below has one spent state whose row is lost or misread, and none is refused.
Those that init takes are joined and imported, and their states are spent again with another payload. CONTROL=1 writes each row right."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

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


def fault(name, method, what, body=None):
    a = json.load(open(f"{NET}/{name}/config.json"))["admin_listen"]
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            urllib.request.Request(f"http://{a}/faults/{what}", body and json.dumps(body).encode(), method=method),
            timeout=10,
        )
    except OSError as e:
        raise Cannot(f"no fault controls: {e}")


def main():
    o = js("keygen", "--out", TOP + "/owner.key", must=True)
    o = o.get("public_key") or o["owner"]

    def h():
        return os.urandom(32).hex()

    taken = []
    cases = {  # header, a sound row, the victim's row
        "a Spanish spreadsheet's error": ("owner,source,payload", "{o},{s},{p}", "#\u00a1REF!"),
        "a database's error": ("owner,source,payload", "{o},{s},{p}", "#Error"),
        "two parents in a cell, and the empty memo left out": (
            "owner,parents,source,payload,memo",
            "{o},{x},{s},{p},",
            "{o},{x},{y},{s},{p}",
        ),
        "two sources in a cell, and the note left out": (
            "owner,source,payload,note",
            "{o},{s},{p},ok",
            "{o},{x},{s},{p}",
        ),
        "cut after the next row's first character": ("owner,source,payload", "'{o},'{s},'{p}", None),
    }
    for i, (what, (head, sound, bad)) in enumerate(cases.items()):

        def row(form, s=None):
            return form.format(o=o, s=s or h(), p=h(), x=h(), y=h()) + "\n"

        victim = h()
        text = (
            head
            + "\n"
            + row(sound)
            + row(sound)
            + (row(sound, victim) if CONTROL else row(bad, victim) + row(sound) if bad else "'")
        )
        open(f"{TOP}/{i}.csv", "w", encoding="utf-8").write(text)
        if ks("init", "--dir", f"{TOP}/n{i}", "--import", f"{TOP}/{i}.csv", quiet=True).returncode == 0:
            taken.append((what, victim, text))
        else:
            say("refused:", what)
    if not taken:
        return (2 if CONTROL else 0), "OK: every list was refused"
    open(TOP + "/all.csv", "w", encoding="utf-8").write("".join(t for _, _, t in taken))
    ks("init", "--dir", NET, "--base-port", BASE, "--import", TOP + "/all.csv", must=True, quiet=True)
    for n in os.listdir(NET):
        if n.startswith(("cert", "agg", "gate")):
            node(f"{NET}/{n}")
    until("the network", ready, 100)
    again = {what: spend(source=victim).get("outcome") for what, victim, _ in taken}
    say(again)
    count = list(again.values()).count("certified")
    return (1, f"BUG: {count} spent states were spent again") if count else (0, "OK: each gets conflict")


run(main)
