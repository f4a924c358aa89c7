"""A split onto machines that are $DELAY_MS (default 150) away, under a light load. It must end.
The distance is a proxy before each new replica's peer port, which delays what is sent to it. CONTROL=1 keeps the proxies, with no delay.
It also shows that a moved replica at the same distance becomes ready, so that the link is good enough to serve."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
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


DELAY = 0 if CONTROL else int(os.environ.get("DELAY_MS", 150)) / 1000
LOOP = asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()


async def pipe(r, w, delay):
    q = asyncio.Queue()

    async def send():
        try:
            while True:
                due, data = await q.get()
                await asyncio.sleep(max(0, due - time.monotonic()))
                if not data:
                    break
                w.write(data)
                await w.drain()
        except OSError:
            pass
        w.close()

    task = asyncio.ensure_future(send())
    data = b"x"
    while data:
        try:
            data = await r.read(1 << 18)
        except OSError:
            data = b""
        q.put_nowait((time.monotonic() + delay, data))
    await task


def far(name):
    """Starts a node behind a proxy at its roster address."""
    path = f"{NET}/{name}/config.json"
    c = json.load(open(path))
    port = int(c["listen"].split(":")[1])
    c["listen"] = f"127.0.0.1:{port + 100}"
    json.dump(c, open(path, "w"))

    async def serve(r, w):
        try:
            r2, w2 = await asyncio.open_connection("127.0.0.1", port + 100)
        except OSError:
            w.close()
            return
        await asyncio.gather(pipe(r, w2, DELAY), pipe(r2, w, 0))

    asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, "127.0.0.1", port), LOOP).result()
    node(f"{NET}/{name}")


def main():
    ks("init", "--dir", NET, "--base-port", BASE, "--round", os.environ.get("ROUND", "1s"), must=True, quiet=True)
    for n in os.listdir(NET):
        if n.startswith(("cert", "agg", "gate")):
            node(f"{NET}/{n}")
    until("the network", ready)
    load = spawn(
        "bench", "--network", NET + "/network.json", "--rate", 300, "--duration", "170s", log=TOP + "/bench.log"
    )
    time.sleep(6)
    p = spawn("move", "--dir", NET, "--node", "aggregator-0-2", "--timeout", "40s")
    for line in p.stdout:
        if "wrote" in line:
            far("aggregator-0-2")
            break
    say("a move over the same link:", p.communicate()[0].strip().splitlines()[-1])
    began = time.time()
    p = spawn("split", "--dir", NET, "--shard", 0, "--timeout", "90s")
    until("the folders", lambda: os.path.exists(NET + "/aggregator-1-2"))
    for i in range(3):
        far(f"aggregator-1-{i}")
    while p.poll() is None:
        if not until(None, lambda: p.poll() is not None, 15):
            s = status()
            say(
                "round",
                s["round"],
                "| new replicas at",
                [n["round"] for n in s["nodes"] if n["name"].startswith("aggregator-1")],
            )
    say(
        "split: exit",
        p.returncode,
        "after %.0f s |" % (time.time() - began),
        p.communicate()[0].strip().splitlines()[-1],
    )
    if p.returncode == 0:
        return 0, "OK: the split ended"
    load.kill()
    began = time.time()
    r = ks("split", "--dir", NET, "--shard", 0, "--timeout", "30s")
    return 1, f"BUG: at 300 spends a second and {DELAY * 1000:.0f} ms the split had not ended after 90 s" + (
        f"; with the load stopped it ended in {time.time() - began:.0f} s" if r.returncode == 0 else ""
    )


run(main)
