"""A network on several loopback addresses, and a second copy of its operator's folder."""

import glob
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

K = os.environ["KEELSTONE"]
BASE = int(os.environ.get("BASE_PORT", "24000"))
CONTROL = os.environ.get("CONTROL") == "1"
# NET is the operator's machine. RUN has the other machines' disks: folders get there only by being copied.
TOP = tempfile.mkdtemp(prefix="ks-")
NET = TOP + "/net"
RUN = TOP + "/machines"
PROCS = []
NODES = {}
T0 = time.time()


class Cannot(Exception):
    pass


def say(*a):
    print("%5.1f" % (time.time() - T0), *[str(x).replace(TOP + "/", "") for x in a], flush=True)


def spawn(*a, log):
    p = subprocess.Popen([*map(str, a)], stdout=open(log, "a"), stderr=subprocess.STDOUT)
    p.log = log
    PROCS.append(p)
    return p


def ks(*a, must=False, quiet=False, limit=200):
    r = subprocess.run([K, *map(str, a)], capture_output=True, text=True, timeout=limit)
    if not quiet:
        say(
            "$ keelstone",
            *a,
            "-> exit",
            r.returncode,
            "|",
            " / ".join(dict.fromkeys((r.stderr + r.stdout).strip().splitlines()))[-900:],
        )
    if must and r.returncode:
        raise Cannot(f"{a[0]} failed: {r.stderr[-300:]}")
    return r


def js(*a, **k):
    return json.loads(ks(*a, "--json", quiet=True, **k).stdout)


def until(what, test, secs=90):
    end = time.time() + secs
    while time.time() < end:
        if test():
            return True
        time.sleep(0.3)
    if what:
        raise Cannot("timed out waiting for " + what + ": " + brief())
    return False


def status():
    return js("status", "--network", NET + "/network.json", "--timeout", "3s")


def brief():
    s = status()
    return str(
        {
            "round": s.get("round"),
            "paused": s.get("paused"),
            "leaders": [n["name"] for n in s.get("nodes") or [] if n["leader"]],
            "unready": [
                (n["name"], n.get("detail", "up" if n["up"] else "down"))
                for n in s.get("nodes") or []
                if not n["ready"]
            ],
            "archive": s.get("archive"),
            "error": s.get("error"),
        }
    )


def ready(but=()):
    s = status()
    return bool(s.get("nodes")) and not s["paused"] and all(n["ready"] for n in s["nodes"] if n["name"] not in but)


def hosts(name, addresses):
    with open(f"{TOP}/{name}", "w") as f:
        f.write("".join(a + "\n" for a in addresses))
    return f"{TOP}/{name}"


def config(folder):
    return json.load(open(folder + "/config.json"))


def start(folder):
    NODES[folder] = spawn(K, "node", folder, log=TOP + "/nodes.log")


def kill(*folders):
    for d in folders:
        NODES[d].kill()
    for d in folders:
        NODES.pop(d).wait()


def running(pattern, run=RUN):
    return sorted(
        d
        for d, p in NODES.items()
        if p.poll() is None and d.startswith(run + "/") and re.search(pattern, os.path.basename(d))
    )


SHIPPED = set()


def ship(net=NET, run=RUN, only="", go=True):
    """Copies each new folder to its machine, and starts it there."""
    new = []
    for c in sorted(glob.glob(net + "/127.*/*/config.json")):
        d = os.path.dirname(c)
        try:
            key = config(d)["public_key"]
        except OSError:
            continue
        if key in SHIPPED or not re.search(only, os.path.basename(d)):
            continue
        SHIPPED.add(key)
        to = run + d[len(net) :] + ""
        if os.path.exists(to):
            to = os.path.dirname(to) + "/" + key[:8] + "/" + os.path.basename(to)
        shutil.copytree(d, to)
        new.append(to)
        if go:
            start(to)
    return new


def change(*a, net=NET, run=RUN, each=lambda: None, secs=90, shipping=True):
    """Runs an operator's command, and ships the folders that it writes."""
    log = f"{TOP}/change-{len(PROCS)}.log"
    p = spawn(K, *a, "--dir", net, "--timeout", f"{secs}s", log=log)
    while p.poll() is None:
        if shipping:
            ship(net, run)
        each()
        time.sleep(0.3)
    lines = [
        line
        for line in dict.fromkeys(open(log).read().strip().splitlines())
        if not line.startswith(
            (
                "checking shard",
                "asking the checkers",
                "moved the old",
                "wrote ",
                "copy ",
                "unless gateways",
                "a proxy in",
                "the operator's key is now",
            )
        )
    ]
    lines = list(dict.fromkeys(re.sub(r"^\[\w+\] ", "", line) for line in lines))
    say("$ keelstone", *a, "--dir", net, "-> exit", p.returncode, "|", " / ".join(lines)[-1800:])
    p.text = "\n".join(lines)
    return p


def put(src, folder):
    shutil.copy(src, folder + "/.new")
    os.rename(folder + "/.new", folder + "/" + os.path.basename(src))


def hand_out(but=()):
    """Steps 1 and 2 of a rotation: operator.json for each of our nodes, and the gateways' certificates."""
    trust = NET + "/operator/operator.json"
    if not os.path.exists(trust):
        return

    def same(a, b):
        return os.path.exists(b) and open(a).read() == open(b).read()

    for d in list(NODES):
        if not d.startswith(RUN + "/") or d in but or not os.path.exists(d):
            continue
        if not same(trust, d + "/operator.json"):
            put(trust, d)
        for f in "tls.key", "tls.crt", "network.json":
            src = NET + d[len(RUN) :] + "/" + f
            try:
                if "gateway" in d and not same(src, d + "/" + f):
                    put(src, d)
            except OSError:
                pass


def init(*flags, machines=7):
    ks(
        "init",
        "--dir",
        NET,
        "--base-port",
        BASE,
        "--hosts",
        hosts("hosts.txt", [f"127.0.7.{i + 1}" for i in range(machines)]),
        "--gateways",
        1,
        *flags,
        must=True,
        quiet=True,
    )
    os.environ["KEELSTONE_TOKEN"] = js("token", "add", "--dir", NET, "load", "--rate", 100000, must=True)["token"]
    ship()
    until("the network", ready)


def spend(source, payload, *flags):
    key = TOP + "/owner.key"
    if not os.path.exists(key):
        ks("keygen", "--out", key, must=True, quiet=True)
    return js(
        "spend", "--network", NET + "/network.json", "--key", key, "--source", source, "--payload", payload, *flags
    )


def fresh():
    return os.urandom(32).hex()


def bench(rate, secs):
    out = f"{TOP}/bench-{len(PROCS)}"
    p = subprocess.Popen(
        [
            K,
            "bench",
            "--network",
            NET + "/network.json",
            "--rate",
            str(rate),
            "--duration",
            f"{secs}s",
            "--connections",
            "4",
            "--json",
            "--history",
            out,
            "--history-proofs=false",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    PROCS.append(p)
    p.history = out
    return p


def report(p):
    r = json.loads(p.communicate()[0])
    say(
        "bench:",
        {k: r.get(k) for k in "offered certified expired refused unknown wrong error".split() if r.get(k) is not None},
    )
    return r


def sh(command):
    if subprocess.run(command, shell=True).returncode:
        raise Cannot("failed: " + command)


def steal():
    """A second copy of the operator's folder, with machines of its own."""
    os.makedirs(TOP + "/thief")
    shutil.copytree(NET + "/operator", TOP + "/thief/operator")
    return dict(net=TOP + "/thief", run=TOP + "/thief-machines")


def run(main):
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    for name in [n for n in os.environ if n.lower().endswith("_proxy") or n.startswith("AWS_")]:
        del os.environ[name]
    try:
        code, verdict = main()
    except Exception as e:
        if not isinstance(e, Cannot):
            traceback.print_exc()
        code, verdict = 2, f"COULD NOT RUN: {e}"
    finally:
        for p in PROCS:
            p.kill()
        for p in PROCS:
            p.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(TOP, ignore_errors=True)
        else:
            print("kept", TOP)
    print(verdict, flush=True)
    sys.exit(code)
