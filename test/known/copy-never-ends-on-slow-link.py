"""A replica that must copy leaves over a 50 Mbit/s link never gets there.

An idle network has 50 million leaves (3.5 GB of disk). Eight subtrees are split off its shard, and the
new replica's incoming link carries 50 Mbit/s, through a proxy that only paces the bytes. The copy
is 112 MB, which that link carries in 18 s. The script waits five times as long, and counts the
bytes that the link delivered and the subtrees that the replica still lacks.

CONTROL=1 gives the link 200 Mbit/s. MBITS, LEAVES and WAIT set others.
"""

import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

K = os.environ.get("KEELSTONE", "keelstone")
BASE = int(os.environ.get("BASE_PORT", "12000"))
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()


class CannotRun(Exception):
    pass


def say(*a):
    print("%6.1f" % (time.time() - T0), *a, flush=True)


def run(*args, timeout=60):
    return subprocess.run([str(a) for a in args], capture_output=True, text=True, timeout=timeout)


def own_mounts():
    """Runs this script again in a mount namespace of its own, so that its mounts go with it."""
    if os.environ.get("IN_OWN_MOUNTS") != "1":
        if not shutil.which("unshare") or run("unshare", "-m", "true").returncode:
            print("COULD NOT RUN: needs the right to mount (unshare -m)")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))


class Net:
    """A network of real nodes, each a process of its own."""

    def __init__(self):
        self.top = tempfile.mkdtemp(prefix="ks-")
        self.dir = self.top + "/net"
        self.file = self.dir + "/network.json"
        self.procs, self.others, self.mounts = {}, [], []

    def init(self, *flags):
        r = run(K, "init", "--dir", self.dir, "--base-port", BASE, *flags)
        if r.returncode:
            raise CannotRun("init: " + r.stderr)
        run(K, "keygen", "--out", self.top + "/key")

    def names(self, prefix=""):
        return sorted(
            n
            for n in os.listdir(self.dir)
            if n.startswith(prefix) and n != "operator" and os.path.exists(f"{self.dir}/{n}/config.json")
        )

    def data(self, name):
        return f"{self.dir}/{name}/data"

    def own_disk(self, name, size):
        """Gives a node's data/ an ext4 disk of its own."""
        image, data = f"{self.top}/{name}.img", self.data(name)
        os.rename(data, data + ".first")
        os.mkdir(data)
        for step in (
            ["truncate", "-s", size, image],
            ["mkfs.ext4", "-q", "-m0", image],
            ["mount", "-o", "loop,noinit_itable", image, data],
        ):
            if run(*step).returncode:
                raise CannotRun("failed: " + step[0])
        self.mounts.append(data)
        os.rmdir(data + "/lost+found")
        shutil.copytree(data + ".first", data, dirs_exist_ok=True)
        shutil.rmtree(data + ".first")

    def start(self, *names):
        for n in names:
            self.procs[n] = subprocess.Popen(
                [K, "node", f"{self.dir}/{n}"], stdout=subprocess.DEVNULL, stderr=open(f"{self.top}/{n}.err", "a")
            )

    def stop(self, *names, sig=signal.SIGTERM):
        for n in names:
            self.procs[n].send_signal(sig)
        for n in names:
            self.procs[n].wait()

    def alive(self, name):
        return self.procs[name].poll() is None

    def status(self):
        try:
            return json.loads(run(K, "status", "--network", self.file, "--json", "--timeout", "3s").stdout)
        except ValueError:
            return {}

    def ready(self, wait, but=()):
        end = time.time() + wait
        while time.time() < end:
            st = self.status()
            if st.get("nodes") and not st["paused"] and all(n["ready"] for n in st["nodes"] if n["name"] not in but):
                return True
            time.sleep(0.3)
        return False

    def must_be_ready(self, wait=60, but=()):
        if not self.ready(wait, but):
            raise CannotRun("the network did not become ready")

    def leader(self, shard):
        for _ in range(50):
            for n in self.status().get("nodes") or []:
                if n["name"].startswith(f"aggregator-{shard}-") and n["leader"] and n["up"]:
                    return n["name"]
            time.sleep(0.2)
        raise CannotRun("no leader")

    def start_bench(self, rate, seconds, *flags):
        p = subprocess.Popen(
            [
                K,
                "bench",
                "--network",
                self.file,
                "--json",
                "--rate",
                str(rate),
                "--duration",
                f"{seconds}s",
                *map(str, flags),
            ],
            stdout=open(f"{self.top}/bench{len(self.others)}.json", "w"),
            stderr=subprocess.DEVNULL,
        )
        p.report = f"{self.top}/bench{len(self.others)}.json"
        self.others.append(p)
        return p

    def report(self, p):
        p.wait()
        r = json.load(open(p.report))
        say(
            "bench:",
            {
                k: r[k]
                for k in "error offered certified expired refused unknown wrong refusals".split()
                if r.get(k) is not None
            },
        )
        return r

    def bench(self, *args):
        return self.report(self.start_bench(*args))

    def spend(self, source, payload=1, timeout="10s"):
        r = run(
            K,
            "spend",
            "--network",
            self.file,
            "--key",
            self.top + "/key",
            "--source",
            "%064d" % source,
            "--payload",
            "%064d" % payload,
            "--json",
            "--timeout",
            timeout,
        )
        return json.loads(r.stdout)

    def metrics(self, name):
        try:
            c = http.client.HTTPConnection(json.load(open(f"{self.dir}/{name}/config.json"))["admin_listen"], timeout=3)
            c.request("GET", "/metrics")
            return {
                line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
                for line in c.getresponse().read().decode().splitlines()
                if line and line[0] != "#"
            }
        except (OSError, http.client.HTTPException):
            return {}

    def log(self, name):
        try:
            return [json.loads(line) for line in open(f"{self.dir}/{name}/log") if line.endswith("}\n")]
        except OSError:
            return []

    def show_log(self, name, count, skip=("peer is",)):
        for e in [e for e in self.log(name) if not e["msg"].startswith(skip)][-count:]:
            print(
                "         ",
                name,
                e["time"][11:23],
                e["msg"],
                {k: v for k, v in e.items() if k not in ("time", "level", "msg", "node")},
            )

    def close(self):
        for p in [*self.procs.values(), *self.others]:
            if p.poll() is None:
                p.kill()
                p.wait()
        for m in self.mounts:
            run("umount", m)
        shutil.rmtree(self.top, ignore_errors=True)


def main(test):
    """test returns (whether the bug shows, the verdict)."""
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    net = Net()
    try:
        bug, verdict = test(net)
        code, verdict = (1, "BUG: " + verdict) if bug else (0, "OK: " + verdict)
    except Exception as e:
        code, verdict = 2, f"COULD NOT RUN: {e!r}"
    finally:
        net.close()
    print(verdict, "(load average %.0f)" % os.getloadavg()[0])
    sys.exit(code)


class PacedLink:
    """Passes connections on, and lets all of them together carry so many bytes a second inwards."""

    def __init__(self, listen, target, rate):
        self.target, self.rate, self.free, self.carried, self.lock = target, rate, 0, 0, threading.Lock()
        self.server = socket.create_server(("127.0.0.1", listen))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            outer, _ = self.server.accept()
            try:
                inner = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                outer.close()
                continue
            for a, b, paced in ((outer, inner, True), (inner, outer, False)):
                b.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(a, b, paced), daemon=True).start()

    def pump(self, a, b, paced):
        try:
            while data := a.recv(65536):
                if paced:
                    with self.lock:
                        self.free = due = max(self.free, time.time() - 0.05) + len(data) / self.rate
                        self.carried += len(data)
                    time.sleep(max(0, due - time.time()))
                b.sendall(data)
        except OSError:
            pass
        for s in (a, b):
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        a.close()


def test(net):
    leaves = int(os.environ.get("LEAVES", 50_000_000))
    mbits = 200 if CONTROL else float(os.environ.get("MBITS", 50))
    net.init("--leaves", leaves, "--replicas", 1)
    net.start(*net.names())
    net.must_be_ready(100)
    split = subprocess.Popen(
        [K, "split", "--dir", net.dir, "--shard", "0", "--at", "248"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    net.others.append(split)
    new = "aggregator-1-0"
    while new not in net.names():
        time.sleep(0.2)
        if split.poll() is not None:
            raise CannotRun("split failed")
    path = f"{net.dir}/{new}/config.json"
    config = json.load(open(path))
    port, config["listen"] = int(config["listen"].rsplit(":", 1)[1]), f"127.0.0.1:{BASE + 150}"
    json.dump(config, open(path, "w"))
    link = PacedLink(port, BASE + 150, mbits * 1e6 / 8)
    net.start(new)
    size, began = leaves / 32 * 72, time.time()
    needs = size / link.rate
    say(f"the copy is {size / 1e6:.0f} MB, which takes {needs:.0f} s at {mbits:.0f} Mbit/s")
    while split.poll() is None and time.time() - began < float(os.environ.get("WAIT", max(5 * needs, 70))):
        for _ in range(20):
            time.sleep(0.5 if split.poll() is None else 0)
        tries = [e["subtrees"] for e in net.log(new) if e["msg"] == "copying leaves from peers"]
        say(f"the link has delivered {link.carried / 1e6:.0f} MB; subtrees lacking at the start of each try: {tries}")
    if split.poll() == 0:
        return False, f"the split ended within {time.time() - began:.0f} s"
    net.show_log(new, 5)
    if link.carried < 2 * size:
        raise CannotRun("this machine is too slow to fill the link")
    return (
        True,
        f"the link delivered {link.carried / 1e6:.0f} MB for a copy of {size / 1e6:.0f} MB, and the copy has not ended",
    )


main(test)
