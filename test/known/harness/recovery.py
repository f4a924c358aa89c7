"""A network with an archive, whose shards are lost and recovered."""

import hashlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

K = os.environ["KEELSTONE"]
BASE = int(os.environ.get("BASE_PORT", "22000"))
CONTROL = os.environ.get("CONTROL") == "1"


class CannotRun(Exception):
    pass


class Net:
    """A network of real node processes on loopback, and a plain HTTP client that records what was certified."""

    def __init__(s, *flags, archive="folder"):
        s.top = tempfile.mkdtemp(prefix="ks-")
        s.dir = s.top + "/net"
        s.file = s.dir + "/network.json"
        s.arch = s.top + "/archive"
        s.p = {}
        s.others = []
        s.t0 = time.time()
        s.flags = [str(f) for f in flags]
        s.place = s.arch if archive == "folder" else archive
        s.key = Ed25519PrivateKey.generate()
        s.pub = s.key.public_key().public_bytes_raw()
        s.certified = {}
        s.keys = {}
        s.loading = False
        s.hist = []

    def up(s):
        r = s.run("init", "--dir", s.dir, "--base-port", BASE, *s.flags, *(["--archive", s.place] if s.place else []))
        if r.returncode:
            raise CannotRun("init: " + r.stdout)
        s.net = json.load(open(s.file))
        s.gw = urllib.parse.urlparse(s.net["gateways"][0]).netloc
        s.start(*s.names())
        s.need(s.ready, 90, "the network to be ready")

    def close(s):
        s.loading = False
        for p in list(s.p.values()) + s.others:
            if p.poll() is None:
                p.kill()
                p.wait()
        if os.environ.get("KEEP"):
            print("kept", s.top)
        else:
            shutil.rmtree(s.top, ignore_errors=True)

    def say(s, *a):
        print("%6.1f" % (time.time() - s.t0), *a, flush=True)

    def run(s, *args, timeout=120):
        return subprocess.run(
            [K, *map(str, args)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout
        )

    def names(s, prefix=""):
        return sorted(
            n
            for n in os.listdir(s.dir)
            if n.startswith(prefix) and n != "operator" and os.path.exists(f"{s.dir}/{n}/config.json")
        )

    def keyof(s, n):
        try:
            return open(f"{s.dir}/{n}/node.key").read()
        except OSError:
            return None

    def start(s, *names):
        for n in names:
            if n in s.p and s.p[n].poll() is None:
                continue
            s.keys[n] = s.keyof(n)
            s.p[n] = subprocess.Popen(
                [K, "node", f"{s.dir}/{n}"], stdout=subprocess.DEVNULL, stderr=open(f"{s.top}/{n}.err", "a")
            )

    def start_new(s):
        s.start(*[n for n in s.names() if s.keyof(n) not in (None, s.keys.get(n))])

    def kill(s, *names):
        for n in names:
            s.p[n].kill()
        for n in names:
            s.p[n].wait()

    def destroy(s, prefix):
        names = s.names(prefix)
        s.kill(*names)
        for n in names:
            shutil.rmtree(f"{s.dir}/{n}")
        s.say("destroyed", *names)

    def op(s, *args, limit=90, show=True):
        """Runs an operator's command, and starts each folder that it writes. The code is None if it did not end."""
        out = tempfile.TemporaryFile("w+", dir=s.top)
        began = time.time()
        p = subprocess.Popen([K, *map(str, args), "--dir", s.dir], stdout=out, stderr=subprocess.STDOUT)
        s.others.append(p)
        while p.poll() is None and time.time() < began + limit:
            s.start_new()
            time.sleep(0.1)
        code = p.poll()
        if code is None:
            p.kill()
            p.wait()
        s.start_new()
        out.seek(0)
        text = out.read().replace(s.top, "")
        lines = [
            line for line in text.splitlines() if not line.startswith(("wrote ", "moved the old", "checking shard"))
        ]
        s.say(
            "keelstone",
            *[str(a).replace(s.top, "") for a in args],
            "-> exit",
            code,
            "after %.0f s" % (time.time() - began),
        )
        if show or code != 0:
            print("".join("         | " + line[:330] + "\n" for line in lines[-12:]), end="", flush=True)
        return code, text

    def status(s):
        r = subprocess.run(
            [K, "status", "--network", s.file, "--json", "--timeout", "3s"], capture_output=True, text=True
        )
        try:
            return json.loads(r.stdout)
        except ValueError:
            return {}

    def ready(s):
        st = s.status()
        return bool(st.get("nodes")) and all(n["ready"] for n in st["nodes"]) and not st["paused"]

    def state(s):
        return (s.status().get("archive") or {}).get("state")

    def current(s):
        return s.state() == "current"

    def wait(s, test, secs):
        end = time.time() + secs
        while time.time() < end:
            if test():
                return True
            time.sleep(0.3)
        return False

    def need(s, test, secs, what):
        if not s.wait(test, secs):
            raise CannotRun("waited in vain for " + what + ": " + json.dumps(s.status())[:1500])

    def call(s, name, body, timeout=20, gw=None):
        c = http.client.HTTPConnection(gw or s.gw, timeout=timeout)
        try:
            c.request("POST", "/keelstone.v1.Gateway/" + name, json.dumps(body), {"Content-Type": "application/json"})
            a = json.loads(c.getresponse().read())
            a["o"] = a.get("outcome", "OUTCOME_" + a.get("code", "?"))[8:]
            return a
        except (OSError, ValueError, http.client.HTTPException):
            return {"o": "BROKEN"}
        finally:
            c.close()

    def sid(s, source):
        return hashlib.sha256(b"\x14\x01" + s.pub + source).digest()

    def spend(s, source=None, timeout=20):
        source = source or os.urandom(32)
        pay = os.urandom(32)
        sig = s.key.sign(b"keelstone/spend1" + bytes.fromhex(s.net["id"]) + s.sid(source) + pay)
        a = s.call(
            "Spend",
            {"owner": s.pub.hex(), "source": source.hex(), "payload": pay.hex(), "signature": sig.hex()},
            timeout,
        )
        if a["o"] == "CERTIFIED":
            s.certified.setdefault(source, (pay.hex(), int(a["round"])))
        return a

    def each(s, f, items):
        from concurrent.futures import ThreadPoolExecutor

        with ThreadPoolExecutor(24) as pool:
            return list(pool.map(f, items))

    def spends(s, n):
        got = sum(a["o"] == "CERTIFIED" for a in s.each(lambda _: s.spend(), range(n)))
        s.say(got, "of", n, "spends certified")
        return got

    def load(s, threads=12):
        def work():
            while s.loading:
                if s.spend(timeout=8)["o"] != "CERTIFIED":
                    time.sleep(0.2)

        s.loading = True
        for _ in range(threads):
            threading.Thread(target=work, daemon=True).start()

    def respend(s):
        """Spends every certified state again. Each must be a conflict that names the first payload and round."""

        def one(item):
            for _ in range(5):
                a = s.spend(item[0])
                if a["o"] in ("CONFLICT", "CERTIFIED"):
                    break
                time.sleep(0.5)
            return a["o"] == "CONFLICT" and (a["payload"], int(a["round"])) == item[1]

        good = s.each(one, list(s.certified.items()))
        s.say(sum(good), "of", len(good), "certified states answer 'conflict' with their first payload")
        return all(good)

    def outage(s):
        os.rename(s.arch, s.arch + ".away")
        s.say("the archive's folder is away")

    def outage_ends(s):
        os.rename(s.arch + ".away", s.arch)
        s.say("the archive's folder is back")

    def check(s, *flags):
        r = s.run("archive", "check", "--network", s.file, "--archive", s.place, *flags)
        s.say("archive check -> exit", r.returncode, r.stdout.strip()[:900].replace("\n", "\n         | "))
        return r

    def warnings(s, n, last=8):
        try:
            lines = [json.loads(line) for line in open(f"{s.dir}/{n}/log")]
        except (OSError, ValueError):
            return
        for line in [line for line in lines if line["level"] != "INFO"][-last:]:
            print(
                "         " + n,
                line["time"][11:21],
                json.dumps({k: v for k, v in line.items() if k not in ("time", "level", "node")})[:400].replace(
                    s.top, ""
                ),
            )


def main(net, scenario):
    """scenario returns (whether the bug showed, the verdict)."""
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try:
        bug, verdict = scenario(net)
        code = 1 if bug else 0
    except Exception as e:
        if not isinstance(e, CannotRun):
            import traceback

            traceback.print_exc()
        verdict, code = "COULD NOT RUN: %s" % e, 2
    finally:
        net.close()
    print("load average %.0f" % os.getloadavg()[0])
    print(verdict)
    sys.exit(code)
