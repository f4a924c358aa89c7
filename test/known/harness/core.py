"""A local network of real processes, with slow disks and a client that records each answer."""

import ctypes
import errno
import fcntl
import glob
import hashlib
import http.client
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

K = os.environ.get("KEELSTONE", "keelstone")
BASE = int(os.environ.get("BASE_PORT", "24000"))
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()
os.environ.setdefault("GOMAXPROCS", "3")


class CannotRun(Exception):
    pass


def say(*words):
    print("%6.1f %s\n" % (time.time() - T0, " ".join(map(str, words))), end="", flush=True)


def run(*args, timeout=120):
    return subprocess.run([str(a) for a in args], capture_output=True, text=True, timeout=timeout)


def must(*args):
    r = run(*args)
    if r.returncode:
        raise CannotRun("%s failed: %s" % (" ".join(map(str, args[:2])), r.stderr.strip()[:300]))
    return r.stdout


def wait(test, seconds, every=0.25):
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(every)
    return True


def each(f, items):
    with ThreadPoolExecutor(24) as pool:
        return list(pool.map(f, items))


def tally(words):
    words = list(words)
    return {w: words.count(w) for w in sorted(set(words))}


def own_mounts():
    """Runs the script again in a mount namespace of its own, so that its mounts go with it."""
    if os.environ.get("IN_OWN_MOUNTS") != "1":
        if not shutil.which("unshare") or run("unshare", "-m", "true").returncode:
            print("COULD NOT RUN: needs the right to mount (unshare -m)")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))


class Net:
    def __init__(self):
        self.top = tempfile.mkdtemp(prefix="ks-")
        self.dir, self.archive = self.top + "/net", self.top + "/archive"
        self.file = self.dir + "/network.json"
        self.procs, self.keys, self.others, self.mounts = {}, {}, [], []
        self.key = Ed25519PrivateKey.generate()
        self.owner = self.key.public_key().public_bytes_raw()
        self.certified = {}  # source -> payload

    # Nodes

    def init(self, *flags):
        must(K, "init", "--dir", self.dir, "--base-port", BASE, *flags)
        self.load()

    def load(self):
        must(K, "keygen", "--out", self.top + "/owner.key")
        self.network = json.load(open(self.file))
        self.gateways = [urllib.parse.urlparse(g).netloc for g in self.network["gateways"]]

    def up(self, *flags):
        self.init(*flags)
        self.start(*self.names())
        self.need(self.ready, 90, "the network to be ready")

    def names(self, prefix=""):
        return sorted(
            n
            for n in os.listdir(self.dir)
            if n.startswith(prefix) and n != "operator" and os.path.exists(f"{self.dir}/{n}/config.json")
        )

    def data(self, name):
        return f"{self.dir}/{name}/data"

    def key_of(self, name):
        try:
            return open(f"{self.dir}/{name}/node.key").read()
        except OSError:
            return None

    def alive(self, name):
        return name in self.procs and self.procs[name].poll() is None

    def start(self, *names, under=()):
        for n in names:
            if not self.alive(n):
                self.keys[n] = self.key_of(n)
                self.procs[n] = subprocess.Popen(
                    [*under, K, "node", f"{self.dir}/{n}"],
                    stdout=subprocess.DEVNULL,
                    stderr=open(f"{self.top}/{n}.err", "a"),
                )

    def start_new(self):
        """Starts each folder that an operator's command has written."""
        self.start(*[n for n in self.names() if self.key_of(n) not in (None, self.keys.get(n))])

    def send(self, sig, *names):
        for n in names:
            self.procs[n].send_signal(sig)

    def stop(self, *names, sig=signal.SIGTERM):
        self.send(sig, *names)
        for n in names:
            self.procs[n].wait()

    def kill(self, *names):
        self.stop(*names, sig=signal.SIGKILL)

    def destroy(self, *names):
        self.kill(*names)
        for n in names:
            shutil.rmtree(f"{self.dir}/{n}")
        say("destroyed the disks of", *names)

    def slow(self, pid, seconds, calls="fsync,fdatasync"):
        """Makes each such call of a process take this much longer, until the result is terminated."""
        p = subprocess.Popen(
            [
                "strace",
                "-qq",
                "-f",
                "-o",
                "/dev/null",
                "-e",
                "trace=" + calls,
                "-e",
                "inject=%s:delay_enter=%d" % (calls, seconds * 1e6),
                "-p",
                str(pid),
            ],
            stderr=subprocess.DEVNULL,
        )
        self.others.append(p)
        if not wait(lambda: "TracerPid:\t0\n" not in open(f"/proc/{pid}/status").read(), 5, 0.02):
            raise CannotRun("strace could not attach")
        return p

    def archive_away(self):
        os.rename(self.archive, self.archive + ".away")
        say("the archive is out of reach")

    def archive_back(self):
        os.rename(self.archive + ".away", self.archive)
        say("the archive is back")

    # The operator

    def begin(self, *args):
        out = tempfile.TemporaryFile("a+", dir=self.top)
        p = subprocess.Popen([K, *map(str, args), "--dir", self.dir], stdout=out, stderr=subprocess.STDOUT)
        p.out, p.words, p.began = out, " ".join(map(str, args)).replace(self.top, ""), time.time()
        self.others.append(p)
        return p

    def finish(self, p, limit):
        """Waits for a command, and starts the folders that it writes. The code is None if it did not end."""
        wait(lambda: self.start_new() or p.poll() is not None, limit, 0.1)
        code = p.poll()
        if code is None:
            p.kill()
            p.wait()
        self.start_new()
        p.out.seek(0)
        text = p.out.read().replace(self.top, "")
        say("keelstone", p.words, "-> exit", code, "after %.0f s" % (time.time() - p.began))
        for line in [
            row for row in text.splitlines() if not row.startswith(("wrote ", "moved the old", "checking shard"))
        ][-8:]:
            print("         |", line[:400], flush=True)
        return code, text

    def op(self, *args, limit=90):
        return self.finish(self.begin(*args), limit)

    def status(self):
        try:
            return json.loads(run(K, "status", "--network", self.file, "--json", "--timeout", "3s").stdout)
        except ValueError:
            return {}

    def nodes(self):
        return {n["name"]: n for n in self.status().get("nodes") or []}

    def ready(self):
        """Whether rounds go on, and every node that runs is ready."""
        s = self.status()
        return bool(s.get("nodes")) and not s["paused"] and all(n["ready"] for n in s["nodes"] if self.alive(n["name"]))

    def leader(self, shard):
        for _ in range(50):
            for name, n in self.nodes().items():
                if name.startswith(f"aggregator-{shard}-") and n["leader"] and n["up"]:
                    return name
            time.sleep(0.2)
        raise CannotRun("no leader")

    def archive_state(self):
        return (self.status().get("archive") or {}).get("state")

    def current(self):
        return self.archive_state() == "current"

    def need(self, test, seconds, what):
        if not wait(test, seconds):
            raise CannotRun("waited in vain for " + what + ": " + json.dumps(self.status())[:800])

    def metric(self, name, metric):
        try:
            c = http.client.HTTPConnection(json.load(open(f"{self.dir}/{name}/config.json"))["admin_listen"], timeout=3)
            c.request("GET", "/metrics")
            return sum(
                float(row.rsplit(" ", 1)[1])
                for row in c.getresponse().read().decode().splitlines()
                if row.startswith(metric)
            )
        except (OSError, http.client.HTTPException):
            return None

    def log(self, name):
        try:
            return [json.loads(row) for row in open(f"{self.dir}/{name}/log") if row.endswith("}\n")]
        except OSError:
            return []

    def warnings(self, name, count=4):
        for e in [e for e in self.log(name) if e["level"] != "INFO" and not e["msg"].startswith("peer is")][-count:]:
            print(
                "         |",
                name,
                json.dumps({k: v for k, v in e.items() if k not in ("time", "level", "node")})[:400].replace(
                    self.top, ""
                ),
                flush=True,
            )

    # Clients

    def call(self, name, body, timeout=20, gateway=0):
        """One plain call, never repeated. "o" is its outcome."""
        c = http.client.HTTPConnection(self.gateways[gateway], timeout=timeout)
        try:
            c.request("POST", "/keelstone.v1.Gateway/" + name, json.dumps(body), {"Content-Type": "application/json"})
            a = json.loads(c.getresponse().read())
            return dict(a, o=a.get("outcome", "OUTCOME_" + a.get("code", "?"))[8:])
        except (OSError, ValueError, http.client.HTTPException):
            return {"o": "NO_ANSWER"}
        finally:
            c.close()

    def state_id(self, source):
        return hashlib.sha256(b"\x14\x01" + self.owner + source).digest()

    def source(self, first=0, last=255):
        """A new source, whose state's ID starts with a byte in this range."""
        while not first <= self.state_id(source := os.urandom(32))[0] <= last:
            pass
        return source

    def spend(self, source=None, payload=None, timeout=20, gateway=0, **more):
        source, payload = source or self.source(), payload or os.urandom(32)
        signature = self.key.sign(
            b"keelstone/spend1" + bytes.fromhex(self.network["id"]) + self.state_id(source) + payload
        )
        a = self.call(
            "Spend",
            dict(owner=self.owner.hex(), source=source.hex(), payload=payload.hex(), signature=signature.hex(), **more),
            timeout,
            gateway,
        )
        if a["o"] == "CERTIFIED":
            self.certified.setdefault(source, payload)
        return dict(a, source=source, sent=payload)

    def lookup(self, source, gateway=0):
        return self.call("Lookup", {"state_id": self.state_id(source).hex()}, gateway=gateway)

    def spends(self, count, *bounds):
        got = tally(a["o"] for a in each(lambda _: self.spend(self.source(*bounds)), range(count)))
        say(count, "spends:", got)
        return got.get("CERTIFIED", 0)

    def bench(self, seconds):
        """Starts a load of 1,000 spends a second."""
        p = subprocess.Popen(
            [K, "bench", "--network", self.file, "--rate", "1000", "--duration", f"{seconds}s", "--connections", "4"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.others.append(p)
        return p

    def load_until_trimmed(self):
        """Runs that load until every replica has dropped the start of its log, and has written over it."""
        load = self.bench(200)
        sizes, trimmed = dict.fromkeys(self.names("aggregator"), 0), set()

        def all_trimmed():
            for n in sizes:
                size = self.metric(n, "keelstone_log_bytes") or sizes[n]
                trimmed.update([n] if size < sizes[n] else [])
                sizes[n] = size
            return len(trimmed) == len(sizes)

        self.need(all_trimmed, 170, "the logs to be trimmed")
        time.sleep(20)
        load.kill()
        time.sleep(3)

    def rivals(self):
        """Spends every certified state to another payload, and counts the outcomes."""

        def one(item):
            for _ in range(3):
                a = self.spend(item[0], timeout=8)
                if a["o"] in ("CONFLICT", "CERTIFIED"):
                    break
                time.sleep(0.5)
            return "CONFLICT with another payload" if a["o"] == "CONFLICT" and a["payload"] != item[1].hex() else a["o"]

        got = tally(each(one, list(self.certified.items())))
        say("rivals of the certified spends:", got)
        return got

    def pay(self, source, payload, timeout="10s"):
        """`keelstone spend`, whose outcome comes from a verified proof. Returns it, and the proof's file."""
        out = "%s/proof-%d-%d.json" % (self.top, source, payload)
        # A wallet that holds a later round would stop a network that has gone back, whatever its nodes do.
        for held in glob.glob(self.top + "/owner.key.sent/round-*"):
            os.remove(held)
        r = run(
            K,
            "spend",
            "--network",
            self.file,
            "--key",
            self.top + "/owner.key",
            "--source",
            "%064d" % source,
            "--payload",
            "%064d" % payload,
            "--out",
            out,
            "--json",
            "--timeout",
            timeout,
        )
        a = json.loads(r.stdout)
        say(
            "state",
            source,
            "to payload",
            payload,
            "->",
            a.get("outcome") or a.get("error"),
            "in round %s" % a["round"] if a.get("round") is not None else a.get("reason") or "",
        )
        return a.get("outcome"), out

    def both_verify(self, *files):
        """Whether `keelstone verify` takes these files as binding one state to different payloads."""
        said = [run(K, "verify", "--network", self.file, "--json", f) for f in files]
        found = [json.loads(r.stdout) for r in said if r.returncode == 0]
        say("keelstone verify:", [(f["state_id"][:8], f["payload"][-4:], f["round"]) for f in found])
        return (
            len(found) == len(files) == len({f["payload"] for f in found}) and len({f["state_id"] for f in found}) == 1
        )

    # Disks

    def mount(self, *args):
        must("mount", *args)
        self.mounts.insert(0, args[-1])

    def unmount(self, path):
        must("umount", path)
        self.mounts.remove(path)

    def move_data(self, name, disk):
        """Puts a new node's data/ on a disk, with a link to it."""
        shutil.move(self.data(name), f"{disk}/{name}")
        os.symlink(f"{disk}/{name}", self.data(name))

    def close(self):
        for p in [*self.others, *self.procs.values()]:
            if p.poll() is None:
                p.kill()
                p.wait()
        for m in self.mounts:
            if run("umount", m).returncode:
                run("umount", "-l", m)
        if os.environ.get("KEEP"):
            print("kept", self.top)
        else:
            shutil.rmtree(self.top, ignore_errors=True)


class Drive:
    """ext4 on a loop device whose bytes come from a small FUSE server. Reads of chosen blocks can fail for a while. No stored byte is ever changed."""

    def __init__(self, net, size=2 << 30):
        self.net, self.data, self.image, self.device = (
            net,
            net.top + "/storage",
            net.top + "/storage.img",
            net.top + "/storage.dev",
        )
        self.failing = mmap.mmap(-1, size // 4096)  # a byte for each block, shared with the server
        os.mkdir(self.data)
        for path in self.image, self.device:
            open(path, "w").close()
        os.truncate(self.image, size)
        must("mkfs.ext4", "-q", "-m0", "-b4096", self.image)
        fuse = os.open("/dev/fuse", os.O_RDWR)
        if ctypes.CDLL(None).mount(
            b"drive", self.device.encode(), b"fuse", 0, b"fd=%d,rootmode=100000,user_id=0,group_id=0" % fuse
        ):
            raise CannotRun("cannot mount FUSE")
        if os.fork() == 0:
            try:
                for s in signal.SIGTERM, signal.SIGINT:
                    signal.signal(s, signal.SIG_IGN)
                self.serve(fuse, os.open(self.image, os.O_RDWR), size)  # until it is unmounted
            finally:
                os._exit(0)
        os.close(fuse)
        net.mounts.insert(0, self.device)
        net.mount("-o", "loop,noinit_itable", self.device, self.data)

    def serve(self, fuse, image, size):
        while True:
            m = os.read(fuse, (1 << 20) + 8192)
            op, unique = struct.unpack_from("=IQ", m, 4)
            out, err = b"", 0
            if op in (15, 16):
                at, n = struct.unpack_from("QI", m, 48)
            if op == 26:  # init
                out = struct.pack("IIIIHHIIH", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256) + bytes(34)
            elif op in (3, 4):  # getattr, setattr
                out = struct.pack(
                    "QIIQQQQQQIIIIIIIIII",
                    3600,
                    0,
                    0,
                    1,
                    size,
                    size // 512,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0o100600,
                    1,
                    0,
                    0,
                    0,
                    4096,
                    0,
                )
            elif op == 14:  # open, with no cache
                out = struct.pack("QII", 1, 1, 0)
            elif op == 15:  # read
                out, err = (
                    (b"", errno.EIO)
                    if any(self.failing[at // 4096 : (at + n + 4095) // 4096])
                    else (os.pread(image, n, at), 0)
                )
            elif op == 16:  # write
                out = struct.pack("II", os.pwrite(image, m[80 : 80 + n], at), 0)
            elif op in (2, 36, 42):  # these take no answer
                continue
            elif op not in (18, 20, 25):  # release, fsync, flush
                err = errno.ENOSYS
            os.write(fuse, struct.pack("IiQ", 16 + len(out), -err, unique) + out)

    def reboot(self):
        """Empties the page cache of this disk."""
        self.net.unmount(self.data)
        self.net.mount("-o", "loop,noinit_itable", self.device, self.data)

    def fail_first_half(self, path):
        """From now on, reads of the first half of this file fail."""
        with open(path, "rb") as f:
            count = os.path.getsize(path) // 4096 // 2
            for block in range(count):
                self.failing[struct.unpack("i", fcntl.ioctl(f, 1, struct.pack("i", block)))[0]] = 1  # FIBMAP
        say("reads of %d blocks of %s fail" % (count, path.replace(self.net.dir + "/", "")))

    def heal(self):
        self.failing[:] = bytes(len(self.failing))
        say("every read works")


def trimmed_replicas_on_one_drive(net, *flags, trim=True):
    """On a disk this small, logs keep no tail for lagging peers. So they are trimmed in a minute, and not at 65,536 entries."""
    net.init(*flags)
    drive, replicas = Drive(net), net.names("aggregator")
    for n in replicas:
        net.move_data(n, drive.data)
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    net.spends(24)
    net.load_until_trimmed() if trim else time.sleep(5)
    say("the certified tree has", net.status()["leaves"], "leaves")
    return drive, replicas


def main(test):
    """test gets a Net, and returns whether the bug shows, and the verdict."""
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    net = Net()
    try:
        bug, verdict = test(net)
        code, verdict = (1, "BUG: " + verdict) if bug else (0, "RIGHT: " + verdict)
    except Exception as e:
        if not isinstance(e, CannotRun):
            import traceback

            traceback.print_exc(file=sys.stdout)
        code, verdict = 2, "COULD NOT RUN: %s" % e
    finally:
        net.close()
    print(verdict, flush=True)
    os._exit(code)


class Disk:
    """An ext4 image for some nodes' data/, which can be snapshotted, rolled back, or left unmounted."""

    def __init__(self, net, name, nodes):
        self.net, self.image, self.at, self.nodes = net, f"{net.top}/{name}.img", f"{net.top}/{name}", nodes
        os.mkdir(self.at)
        must("truncate", "-s", "3G", self.image)
        must("mkfs.ext4", "-q", "-m0", self.image)
        self.mount()
        for n in nodes:
            net.move_data(n, self.at)

    def mount(self):
        self.net.mount("-o", "loop,noinit_itable", self.image, self.at)

    def snapshot(self):
        must("fsfreeze", "-f", self.at)
        try:
            must("cp", "--sparse=always", self.image, self.image + ".snapshot")
        finally:
            must("fsfreeze", "-u", self.at)
        say("took a snapshot of the disk")

    def roll_back(self):
        self.net.unmount(self.at)
        os.rename(self.image + ".snapshot", self.image)
        self.mount()
        say("the disk is rolled back")


def certify(net, source):
    outcome, proof = net.pay(source, 1, "40s")
    if outcome != "certified":
        raise CannotRun("a first spend was not certified")
    return proof


def details(net, *names):
    nodes = net.nodes()
    for n in names:
        say(n + ":", nodes.get(n, {}).get("detail") or ("ready" if nodes.get(n, {}).get("ready") else "not ready"))


def rival(net, first, verdict, timeout="25s"):
    """Spends state 2 to another payload."""
    outcome, second = net.pay(2, 2, timeout)
    if outcome != "certified":
        details(net, "certifier-0", "aggregator-0-0")
        return False, "the rival's outcome is " + str(outcome)
    if not net.both_verify(first, second):
        raise CannotRun("the two proofs do not both verify")
    return True, verdict
