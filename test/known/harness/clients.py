"""A local network, plain clients, a driver for each SDK, and a relay that stands for a phone's path."""

import base64
import hashlib
import heapq
import http.client
import itertools
import json
import os
import queue
import selectors
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

K = os.environ["KEELSTONE"]
BASE = int(os.environ.get("BASE_PORT", "16000"))
CONTROL = os.environ.get("CONTROL") == "1"
SRC = os.path.abspath(os.environ.get("SRC", "."))
API = "/keelstone.v1.Gateway/"
TOP = None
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
    global TOP
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    TOP = tempfile.mkdtemp(prefix="ks-")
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

    def spend(s, spend, *flags):
        """`keelstone spend`, which is a new client each time."""
        return cli(
            "spend",
            "--network",
            s.file,
            "--key",
            key_file(),
            "--source",
            spend.source,
            "--payload",
            spend.payload,
            *flags,
        )

    def lookup(s, spend, *flags):
        return cli("lookup", "--network", s.file, "--state-id", spend.state, *flags)[1]


KEY = Ed25519PrivateKey.generate()
OWNER = KEY.public_key().public_bytes_raw()


def key_file():
    if not os.path.exists(tmp("owner.key")):
        open(tmp("owner.key"), "wb").write(
            KEY.private_bytes(
                serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
            )
        )
    return tmp("owner.key")


def random_hash():
    return os.urandom(32).hex()


class Spend:
    """A spend by KEY: its source, payload and state in hex."""

    def __init__(s, source=None, payload=None):
        s.source, s.payload = source or random_hash(), payload or random_hash()
        s.state = hashlib.sha256(b"\x14\x01" + OWNER + bytes.fromhex(s.source)).hexdigest()

    def signature(s, net):
        return KEY.sign(b"keelstone/spend1" + bytes.fromhex(net.id + s.state + s.payload))

    def json(s, net, **more):
        return {
            "owner": OWNER.hex(),
            "source": s.source,
            "payload": s.payload,
            "signature": s.signature(net).hex(),
            **more,
        }

    def binary(s, net):
        return b"\1\1" + OWNER + bytes.fromhex(s.source + s.payload) + s.signature(net)


def call(name, body, token=None, port=BASE, timeout=40):
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    h = {"Content-Type": "application/json"}
    if token:
        h["Authorization"] = "Bearer " + token
    try:
        c.request("POST", API + name, json.dumps(body), h)
        r = c.getresponse()
        a = json.loads(r.read())
        a["http"] = r.status
        return a
    finally:
        c.close()


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, v):
    return varint(number << 3) + varint(v) if isinstance(v, int) else varint(number << 3 | 2) + varint(len(v)) + v


def fields(b):
    i = 0

    def number():
        nonlocal i
        n = shift = 0
        while True:
            n |= (b[i] & 127) << shift
            shift += 7
            i += 1
            if b[i - 1] < 128:
                return n

    while i < len(b):
        key = number()
        v = number()
        if key & 7 == 2:
            i += v
            v = b[i - v : i]
        yield key >> 3, v


OUTCOMES = "unspecified accepted certified conflict expired refused unknown spent unspent proof".split()


def websocket(token, port):
    s = socket.create_connection(("127.0.0.1", port))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    f = s.makefile("rb")
    s.sendall(
        (
            f"GET {API}Exchange HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
            "Sec-WebSocket-Protocol: keelstone.v1\r\n"
            + (f"Authorization: Bearer {token}\r\n" if token else "")
            + "\r\n"
        ).encode()
    )
    line = f.readline()
    if b" 101 " not in line:
        s.close()
        raise ConnectionError(line.decode().strip())
    while f.readline().strip():
        pass
    return s, f


def frame(kind, b):
    return (
        bytes([128 | kind])
        + (bytes([128 | len(b)]) if len(b) < 126 else b"\xfe" + struct.pack(">H", len(b)))
        + b"\0\0\0\0"
        + b
    )


class Stream:
    """Exchange over a WebSocket. final[tag] gets each request's last answer, as "outcome message"."""

    def __init__(s, token=None, port=BASE):
        s.s, s.f = websocket(token, port)
        s.lock = threading.Lock()
        s.final = {}
        s.accepted = set()
        s.tag = 0
        s.ended = False
        threading.Thread(target=s.read, daemon=True).start()

    def send(s, requests):
        tags = list(range(s.tag + 1, s.tag + 1 + len(requests)))
        s.tag += len(requests)
        try:
            with s.lock:
                s.s.sendall(frame(2, b"".join(field(1, field(1, t) + r) for t, r in zip(tags, requests))))
        except OSError:
            s.ended = True
        return tags

    def spends(s, net, spends):
        return s.send([field(2, x.binary(net)) for x in spends])

    def lookups(s, spends):
        return s.send([field(3, bytes.fromhex(x.state)) for x in spends])

    def wait(s, tags, seconds=20):
        until(lambda: s.ended or all(t in s.final for t in tags), seconds, 0.02)
        return [s.final.get(t, "the stream ended" if s.ended else "no answer") for t in tags]

    def read(s):
        try:
            whole = b""
            while True:
                a, n = s.f.read(2)
                if n >= 126:
                    n = int.from_bytes(s.f.read(2 if n == 126 else 8), "big")
                b = s.f.read(n)
                if a & 15 == 9:
                    with s.lock:
                        s.s.sendall(frame(10, b))
                if a & 15 > 2:
                    continue
                whole += b
                if a & 128:
                    for _, item in fields(whole):
                        x = dict(fields(item))
                        why = dict(fields(x.get(7, b"")))
                        outcome = OUTCOMES[x.get(2, 0)]
                        if outcome == "accepted":
                            s.accepted.add(x.get(1, 0))
                        else:
                            s.final[x.get(1, 0)] = (outcome + " " + why.get(2, b"").decode()).strip()
                    whole = b""
        except (OSError, ValueError):
            s.ended = True


def node(name, text, *args, **options):
    """Starts a program that imports the built TypeScript SDK."""
    if not os.path.exists(tmp("node_modules")):
        os.symlink(SRC + "/node_modules", tmp("node_modules"))
    open(tmp(name), "w").write(text)
    return spawn("node", tmp(name), *args, text=True, cwd=TOP, **{"stdout": subprocess.PIPE, **options})


def gobuild(text):
    """Builds a program that imports the Go client. An overlay keeps the checkout unchanged."""
    open(tmp("main.go"), "w").write(text)
    json.dump({"Replace": {SRC + "/cmd/app/main.go": tmp("main.go")}}, open(tmp("overlay.json"), "w"))
    r = subprocess.run(
        ["go", "build", "-overlay", tmp("overlay.json"), "-o", tmp("app"), "./cmd/app"],
        cwd=SRC,
        capture_output=True,
        text=True,
    )
    need(r.returncode == 0, r.stderr)
    return tmp("app")


def overload(token, port=BASE, streams=16):
    """Asks a gateway for more lookups than it can serve, on several streams that read all their answers. Returns a function that stops it."""
    messages = [
        frame(2, b"".join(field(1, field(1, m * 1000 + t + 1) + field(3, os.urandom(32))) for t in range(1000)))
        for m in range(64)
    ]
    stop = threading.Event()

    def drain(s):
        try:
            while s.recv(1 << 20):
                pass
        except OSError:
            pass

    def flood():
        while not stop.is_set():
            try:
                s, _ = websocket(token, port)
                threading.Thread(target=drain, args=(s,), daemon=True).start()
                sent = 0
                while not stop.is_set():
                    s.sendall(messages[sent % len(messages)] + frame(10, b""))
                    sent += 1
                    time.sleep(0.02)
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                time.sleep(0.2)

    for _ in range(streams):
        threading.Thread(target=flood, daemon=True).start()
    return stop.set


def accept(net, token, spends):
    """Has spends accepted through gateway-1."""
    s = Stream(token, BASE + 1)
    tags = s.spends(net, spends)
    need(until(lambda: s.accepted >= set(tags), 10, 0.01), f"not accepted: {s.final}")
    return s, tags


GO_DRIVER = r"""package main
import ("bufio"; "context"; "crypto/ed25519"; "crypto/sha256"; "encoding/json"; "os"; "sync"; "time"
 "keelstone.example/keelstone/client"; "keelstone.example/keelstone/proof")
type cmd struct { ID uint64; Op, Client, Network, Token, Calls, Source, Payload, File string; Sources, Gateways []string; From, To, Last, Min uint64; Grpc, NewSpends bool }
var mu sync.Mutex; var enc = json.NewEncoder(os.Stdout)
type M = map[string]any
func out(id uint64, m M) { m["id"] = id; mu.Lock(); enc.Encode(m); mu.Unlock() }
func res(r *client.Result, err error) M { m := M{"outcome": r.Outcome.String(), "reason": r.Reason, "round": r.Round, "asof": r.AsOfRound, "dead": r.Dead, "unproven": r.Unproven}
 if r.Refusal != 0 { m["refusal"] = r.Refusal.String() }; if err != nil { m["error"] = err.Error() }; return m }
func h(s string) proof.Hash { return sha256.Sum256([]byte(s)) }
func main() {
 seed := h("owner"); key := ed25519.NewKeyFromSeed(seed[:]); clients := map[string]*client.Client{}; streams := map[string]*client.Stream{}; bg := context.Background()
 in := bufio.NewScanner(os.Stdin); in.Buffer(nil, 1<<24)
 for in.Scan() {
  var q cmd; if err := json.Unmarshal(in.Bytes(), &q); err != nil { panic(err) }
  c := clients[q.Client]
  if q.Op == "new" {
   n, err := proof.LoadNetwork(q.Network); if err != nil { panic(err) }
   o := client.Options{Token: q.Token, Gateways: q.Gateways, NewSpends: q.NewSpends, Calls: map[string]client.CallCarrier{"datagram": client.Datagrams, "https": client.HTTPS}[q.Calls]}
   if q.Grpc { o.Carrier = client.GRPC }
   clients[q.Client], err = client.New(n, o); if err != nil { panic(err) }; out(q.ID, M{}); continue
  }
  sign := func(source string) proof.SignedSpend {
   if q.Last == 0 { s := proof.SignSpend(c.Network().ID, key, h(source), h(q.Payload)); return s.Signed() }
   s, err := proof.Sign(c.Network().ID, key, h(source), h(q.Payload), q.Last); if err != nil { panic(err) }; return s }
  spend := sign(q.Source)
  switch q.Op {
  case "token": c.SetToken(q.Token); out(q.ID, M{}); continue
  case "close": c.Close(); if s := streams[q.Client]; s != nil { s.Close() }; delete(streams, q.Client); delete(clients, q.Client); out(q.ID, M{}); continue
  case "sspend", "slookup":
   if streams[q.Client] == nil {
    s, err := c.OpenStream(bg, client.StreamOptions{OnResult: func(r *client.Result) { m := res(r, r.Err); m["wrong"] = c.WrongAnswers(); out(r.Tag, m) }})
    if err != nil { out(q.ID, M{"error": err.Error()}); continue }; streams[q.Client] = s }
   if q.Op == "sspend" { streams[q.Client].SpendSigned(q.ID, &spend) } else { streams[q.Client].Lookup(q.ID, spend.StateID(), q.Min) }
   continue
  }
  go func() {
   m := M{}; var err error; var r client.Result
   switch q.Op {
   case "prepare": err = c.Prepare(bg)
   case "spend": r, err = c.SpendSigned(bg, spend); m = res(&r, err)
   case "submit": r, err = c.SubmitSigned(bg, spend); m = res(&r, err)
   case "lookup": r, err = c.Lookup(bg, spend.StateID(), q.Min); m = res(&r, err)
   case "prove": var ids []proof.Hash; for _, s := range q.Sources { x := sign(s); ids = append(ids, x.StateID()) }
    b, _, e := c.Prove(bg, ids, q.Min); if err = e; e == nil { m["asof"], m["votes"] = b.Checkpoint.Round, len(b.Checkpoint.Votes) }
   case "latest": k, e := c.Latest(bg); err, m["round"] = e, k.Round
   case "round": k, e := c.Round(bg, q.From); err, m["round"] = e, k.Round
   case "status": s, e := c.Status(bg); err, m["round"], m["paused"] = e, s.Checkpoint.Round, s.Paused
   case "consistency": _, err = c.Consistency(bg, q.From, q.To)
   case "watch": ctx, stop := context.WithTimeout(bg, 40*time.Second); n := 0
    err = c.WatchRounds(ctx, q.From, func(k proof.Checkpoint) error { n++; if k.Round >= q.To { return os.ErrClosed }; return nil }); stop(); m["n"] = n
    if err == os.ErrClosed { err = nil }
   }
   if err != nil { m["error"] = err.Error() }; m["wrong"] = c.WrongAnswers(); out(q.ID, m)
  }()
 }
}"""
TS_DRIVER = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs"; import readline from "node:readline"; import crypto from "node:crypto";
const h = (s) => crypto.createHash("sha256").update(s ?? "").digest("hex"), key = new k.OwnerKey(Buffer.from(h("owner"), "hex")), clients = {}, streams = {};
const res = (r) => ({ outcome: r.outcome, reason: r.reason ?? "", refusal: r.refusal, round: r.round, asof: r.asOf?.header.round, dead: r.dead, unproven: r.unproven });
async function work(q, c) {
  if (q.op == "new") { clients[q.client] = new k.Client(k.parseNetwork(fs.readFileSync(q.network)), { token: q.token, gateways: q.gateways, newSpends: q.newSpends, calls: q.calls }); return {}; }
  const spend = () => key.sign(c.network.id, h(q.source), h(q.payload), q.last ? { lastRound: q.last } : {}), id = (s) => k.stateId(key.publicKey, h(s));
  const stream = () => (streams[q.client] ??= c.stream());
  switch (q.op) {
    case "token": c.setToken(q.token); return {};
    case "close": c.close(); delete clients[q.client]; delete streams[q.client]; return {};
    case "prepare": await c.prepare(); return {};
    case "spend": case "submit": return res(await c[q.op](spend()));
    case "lookup": return res(await c.lookup(id(q.source), { minRound: q.min }));
    case "sspend": return res(await stream().spend(spend()));
    case "slookup": return res(await stream().lookup(id(q.source), { minRound: q.min }));
    case "prove": { const b = await c.prove(q.sources.map(id), { minRound: q.min }); return { asof: b.asOf.header.round, votes: b.asOf.signers.length }; }
    case "latest": return { round: (await c.latest()).header.round };
    case "round": return { round: (await c.round(q.from)).header.round };
    case "status": { const s = await c.status(); return { round: s.latest.header.round, paused: s.paused }; }
    case "consistency": await c.consistency(q.from, q.to); return {};
    case "watch": { let n = 0; for await (const r of c.watchRounds(q.from, { signal: AbortSignal.timeout(40000) })) { n++; if (r.header.round >= q.to) return { n }; } return { n, error: "timeout" }; }
  }
}
for await (const line of readline.createInterface({ input: process.stdin })) {
  const q = JSON.parse(line), c = clients[q.client];
  work(q, c).catch((e) => ({ error: `${e.name}: ${e.message}`, refusal: e.refusal })).then((m) => console.log(JSON.stringify({ ...m, id: q.id, wrong: c?.wrongAnswers })));
}
process.exit(0);
"""


class Driver:
    """Wallets in one SDK ("Go" or "TS"). Sources and payloads are any text, which is hashed."""

    def __init__(s, sdk):
        s.sdk, s.waiting, s.ids, s.lock = sdk, {}, itertools.count(1), threading.Lock()
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        s.p = (
            spawn(tmp("app") if os.path.exists(tmp("app")) else gobuild(GO_DRIVER), text=True, **pipes)
            if sdk == "Go"
            else node(f"d{random_hash()[:8]}.mjs", TS_DRIVER, **pipes)
        )
        threading.Thread(target=s.read, daemon=True).start()

    def read(s):
        for line in s.p.stdout:
            r = json.loads(line)
            s.waiting.pop(r.pop("id")).put(r)

    def ask(s, op, client="c", **more):
        q, n, began = queue.Queue(), next(s.ids), time.time()
        s.waiting[n] = q
        with s.lock:
            s.p.stdin.write(
                json.dumps({"id": n, "op": op, "client": client, **{k.rstrip("_"): v for k, v in more.items()}}) + "\n"
            )
            s.p.stdin.flush()
        r = {k: v for k, v in q.get(timeout=150).items() if v}
        r["s"] = round(time.time() - began, 2)
        return r


def together(*functions):
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(len(functions)) as pool:
        return list(pool.map(lambda f: f(), functions))


class Relay:
    """Passes TCP and UDP from a port to a gateway's. fate(up, datagram, flow) gives the delay of each copy to deliver: [] loses it."""

    def __init__(s, port, to, tcp=True):
        s.url, s.to, s.fate, s.flows, s.due, s.n = (
            f"http://127.0.0.1:{port}",
            ("127.0.0.1", to),
            lambda up, b, flow: [0],
            {},
            [],
            itertools.count(),
        )
        s.front = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        s.front.bind(("127.0.0.1", port))
        s.select = selectors.DefaultSelector()
        s.select.register(s.front, 1)
        if tcp:
            s.tcp = spawn(
                "socat",
                f"TCP-LISTEN:{port},bind=127.0.0.1,reuseaddr,fork,nodelay",
                f"TCP:127.0.0.1:{to},nodelay",
                stderr=subprocess.DEVNULL,
            )
            time.sleep(0.2)
        threading.Thread(target=s.loop, daemon=True).start()

    def rebind(s, flow, host="127.0.0.1"):
        """As a NAT that forgets a mapping."""
        s.forget(flow)
        flow["out"] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        flow["out"].bind((host, 0))
        s.select.register(flow["out"], 1, flow)

    def forget(s, flow):
        if flow.get("out"):
            s.select.unregister(flow["out"])
            flow["out"].close()
            flow["out"] = None

    def loop(s):
        swept = time.time()
        while True:
            for key, _ in s.select.select(min(0.05, max(0, s.due[0][0] - time.time())) if s.due else 0.05):
                try:
                    b, sender = key.fileobj.recvfrom(2000)
                except OSError:
                    continue
                up = key.data is None
                flow = s.flows.setdefault((sender, b[2:10]), {"phone": sender}) if up else key.data
                flow["at"] = time.time()
                for delay in s.fate(up, b, flow):
                    heapq.heappush(s.due, (time.time() + delay, next(s.n), up, b, flow))
            while s.due and s.due[0][0] <= time.time():
                _, _, up, b, flow = heapq.heappop(s.due)
                if up and not flow.get("out"):
                    s.rebind(flow)
                try:
                    flow["out"].sendto(b, s.to) if up else s.front.sendto(b, flow["phone"])
                except OSError:
                    pass
            if time.time() > swept + 2:
                swept = time.time()
                for name in [n for n, f in s.flows.items() if f["at"] < swept - 12]:
                    s.forget(s.flows.pop(name))


def start_mirror(net, port, *flags, folder="copy", archive=None, network=None):
    p = spawn(
        K,
        "mirror",
        "--network",
        network or net.file,
        "--archive",
        archive or tmp("archive"),
        "--dir",
        tmp(folder),
        "--listen",
        f"127.0.0.1:{port}",
        *flags,
        stdout=subprocess.DEVNULL,
        stderr=open(tmp(folder + ".log"), "a"),
        env=dict(os.environ, GOMAXPROCS="2"),
    )

    def listens():
        try:
            socket.create_connection(("127.0.0.1", port)).close()
            return True
        except OSError:
            return False

    need(until(listens, 30, 0.02), "the mirror does not listen: " + open(tmp(folder + ".log")).read())
    return p
