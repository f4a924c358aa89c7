"""A local network, and ticket gates that are built on both SDKs."""

import hashlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

K = os.environ["KEELSTONE"]
BASE = int(os.environ.get("BASE_PORT", "16000"))
CONTROL = os.environ.get("CONTROL") == "1"
SRC = os.path.abspath(os.environ.get("SRC", "."))
TOP = tempfile.mkdtemp(prefix="ks-")
procs = []


class CannotRun(Exception):
    pass


def own_network_namespace():
    """Runs the script again in a new network namespace, so that its packet filter touches only its own nodes."""
    if os.environ.get("KS_OWN_NAMESPACE") != "1":
        os.environ["KS_OWN_NAMESPACE"] = "1"
        os.execvp(
            "unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv]
        )


def run(test):
    """test() returns (whether the bug showed, a line that says why)."""
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try:
        bug, why = test()
        code, line = (1, "BUG: " + why) if bug else (0, "OK: " + why)
    except Exception as e:
        traceback.print_exc()
        code, line = 2, f"COULD NOT RUN: {e!r}"
    finally:
        for p in procs:
            if p.poll() is None:
                p.kill()
            p.wait()
        shutil.rmtree(TOP, ignore_errors=True)
    print(f"load average {os.getloadavg()[0]:.0f}\n{line}", flush=True)
    sys.exit(code)


def tmp(name):
    return f"{TOP}/{name}"


def say(*words):
    print(*words, flush=True)


def need(condition, why):
    if not condition:
        raise CannotRun(why)


def until(condition, seconds, pause=0.2):
    end = time.time() + seconds
    while True:
        got = condition()
        if got or time.time() > end:
            return got
        time.sleep(pause)


def spawn(*args, **options):
    p = subprocess.Popen([str(a) for a in args], **options)
    procs.append(p)
    return p


def cli(*args, timeout=120):
    """Returns the exit code, and the JSON object that the command printed."""
    r = subprocess.run([K, *map(str, args), "--json"], capture_output=True, text=True, timeout=timeout)
    try:
        out = json.loads(r.stdout)
    except ValueError:
        out = {"error": r.stdout + r.stderr}
    out["stderr"] = r.stderr.replace(TOP, "")
    if out.get("error"):
        out["error"] = out["error"].replace(TOP, "")
    return r.returncode, out


def must(*args):
    code, out = cli(*args)
    need(code == 0, f"{args[:2]}: {out}")
    return out


class Net:
    def __init__(s, *flags, name="net", base=BASE, made=False):
        s.dir = tmp(name)
        s.file = s.dir + "/network.json"
        s.p = {}
        s.base = base
        if not made:
            s.init = must("init", "--dir", s.dir, "--base-port", base, *flags)
        s.id = json.load(open(s.file))["id"]

    def names(s, kind=""):
        return sorted(
            n
            for n in os.listdir(s.dir)
            if n != "operator" and n.startswith(kind) and os.path.exists(f"{s.dir}/{n}/config.json")
        )

    def config(s, n):
        return json.load(open(f"{s.dir}/{n}/config.json"))

    def url(s, gateway):
        return f"http://127.0.0.1:{s.base + gateway}"

    def start(s, *names, cores=2, **options):
        for n in names:
            s.p[n] = spawn(
                K,
                "node",
                f"{s.dir}/{n}",
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=dict(os.environ, GOMAXPROCS=str(cores)),
                **options,
            )

    def kill(s, *names):
        for n in names:
            s.p[n].kill()
        for n in names:
            s.p.pop(n).wait()

    def signal(s, number, *names):
        for n in names:
            s.p[n].send_signal(number)

    def status(s, *flags):
        return cli("status", "--network", s.file, "--timeout", "3s", *flags)[1]

    def ready(s):
        st = s.status()
        return st.get("nodes") and all(n["ready"] for n in st["nodes"]) and not st["paused"]

    def up(s):
        s.start(*[n for n in s.names() if n not in s.p])
        need(until(s.ready, 90), "the network never became ready")
        return s

    def leader(s):
        return next(n["name"] for n in s.status()["nodes"] if n["leader"])

    def metric(s, n, name):
        c = http.client.HTTPConnection(s.config(n)["admin_listen"], timeout=5)
        c.request("GET", "/metrics")
        return sum(
            float(row.rsplit(" ", 1)[1])
            for row in c.getresponse().read().decode().splitlines()
            if row.startswith(name + " ") or row.startswith(name + "{")
        )


def node(name, text, *args, **options):
    """Starts a program that imports the built TypeScript SDK."""
    if not os.path.exists(tmp("node_modules")):
        os.symlink(SRC + "/node_modules", tmp("node_modules"))
    open(tmp(name), "w").write(text)
    return spawn("node", tmp(name), *args, text=True, cwd=TOP, **{"stdout": subprocess.PIPE, **options})


def gobuild(text, SRC=SRC, out="app"):
    """Builds a program that imports the Go client. An overlay keeps the checkout unchanged."""
    open(tmp("main.go"), "w").write(text)
    json.dump({"Replace": {SRC + "/cmd/app/main.go": tmp("main.go")}}, open(tmp("overlay.json"), "w"))
    r = subprocess.run(
        ["go", "build", "-overlay", tmp("overlay.json"), "-o", tmp(out), "./cmd/app"],
        cwd=SRC,
        capture_output=True,
        text=True,
    )
    need(r.returncode == 0, r.stderr)
    return tmp(out)


# A turnstile for each SDK. It reads "TICKET TIMEOUT_MS" a line, and prints each verdict: "admit" is the opening.
GO_GATE = r"""package main
import ("bufio"; "context"; "crypto/ed25519"; "crypto/sha256"; "fmt"; "os"; "time"
 "keelstone.example/keelstone/client"; "keelstone.example/keelstone/client/gate"; "keelstone.example/keelstone/proof")
func main() {
 network, err := proof.LoadNetwork(os.Args[1]); if err != nil { panic(err) }
 c, err := client.New(network, client.Options{}); if err != nil { panic(err) }
 g := gate.Gate{Client: c, Name: "north", Scans: gate.Folder(os.Args[2])}
 for in := bufio.NewScanner(os.Stdin); in.Scan(); {
  var ticket string; var ms int; fmt.Sscan(in.Text(), &ticket, &ms); seed := sha256.Sum256([]byte(ticket))
  ctx, cancel := context.WithTimeout(context.Background(), time.Duration(ms)*time.Millisecond)
  d, _ := g.Admit(ctx, ed25519.NewKeyFromSeed(seed[:]), seed); cancel(); fmt.Println(d.Verdict)
 }
}"""
TS_GATE = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs"; import readline from "node:readline";
const [file, folder] = process.argv.slice(2), gate = new k.Gate(new k.Client(k.parseNetwork(fs.readFileSync(file))), "north", k.scansInFolder(folder));
for await (const line of readline.createInterface({ input: process.stdin })) {
  const [ticket, ms] = line.split(" "), seed = k.hashOf(ticket);
  console.log(await gate.admit(new k.OwnerKey(Buffer.from(seed, "hex")), seed, { timeoutMs: Number(ms) }).then((d) => d.verdict, () => "undecided"));
}
"""


class Turnstile:
    def __init__(s, sdk, net, folder=None, program=None):
        s.folder = folder or tmp("scans-" + sdk)
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if program:
            s.p = spawn(program, net.file, s.folder, text=True, **pipes)
        elif sdk == "Go":
            s.p = spawn(
                tmp("app") if os.path.exists(tmp("app")) else gobuild(GO_GATE), net.file, s.folder, text=True, **pipes
            )
        else:
            s.p = node("gate.mjs", TS_GATE, net.file, s.folder, **pipes)

    def begin(s, ticket, ms=15000):
        s.p.stdin.write(f"{ticket} {ms}\n")
        s.p.stdin.flush()

    def verdict(s):
        return s.p.stdout.readline().strip() or "no verdict"

    def scan(s, ticket, ms=15000):
        s.begin(ticket, ms)
        return s.verdict()

    def kill(s):
        s.p.kill()


SDKS = ("Go", "TypeScript")


def sh(*args):
    subprocess.run([str(a) for a in args], check=True, capture_output=True)


def own_mounts():
    import ctypes

    need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace of its own")
    sh("mount", "--make-rprivate", "/")


def state_of(ticket):
    seed = hashlib.sha256(ticket.encode()).digest()
    return hashlib.sha256(
        b"\x14\x01" + Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw() + seed
    ).hexdigest()


def restore(gate, copy):
    gate.kill()
    gate.p.wait()
    shutil.rmtree(gate.folder)
    shutil.copytree(copy, gate.folder)
