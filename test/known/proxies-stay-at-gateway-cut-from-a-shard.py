"""One gateway of two is cut off from one shard of two, behind the shipped HAProxy and nginx. Its /health still passes, so
neither proxy leaves it, and it does not hang up. It refuses that shard's spends at once, so it has the fewest connections
and is given the retries too. Wallets make 20 payments a second by single calls. Those that go straight to the gateways all
get proofs. CONTROL=1 cuts that gateway off from every node instead. It needs root, nft, haproxy and nginx."""

import collections
import http.client
import json
import os
import shutil
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.clients import (
    BASE,
    CONTROL,
    SRC,
    Driver,
    Net,
    must,
    need,
    own_network_namespace,
    random_hash,
    run,
    say,
    spawn,
    tmp,
    together,
    until,
)

own_network_namespace()
PORTS = {"haproxy": BASE + 150, "nginx": BASE + 151}


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Site(Net):
    """A network with two gateways, set up as docs/operating.md#behind-a-proxy says. Each node has a group of its own,
    by which the packet filter knows its connections."""

    def __init__(s, *flags):
        super().__init__("--gateways", 2, *flags)
        subprocess.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out ca.pem"
            " -days 2 -subj /CN=test -addext subjectAltName=DNS:api.example.org,DNS:edge1.internal,"
            "DNS:edge2.internal,IP:127.0.0.1 && cat ca.pem key.pem > public.pem",
            shell=True,
            cwd=tmp(""),
            capture_output=True,
            check=True,
        )
        s.token = os.environ["KEELSTONE_TOKEN"] = must("token", "add", "--dir", s.dir, "till", "--rate", 20000)["token"]
        for g in s.names("gateway"):
            shutil.copy(tmp("ca.pem"), f"{s.dir}/{g}/tls.crt")
            shutil.copy(tmp("key.pem"), f"{s.dir}/{g}/tls.key")
            config = dict(s.config(g), trusted_proxies=["127.0.0.1/32"])
            json.dump(config, open(f"{s.dir}/{g}/config.json", "w"))
        s.files = {"direct": s.file}
        for proxy, port in PORTS.items():  # the file that `keelstone gateway url` gives clients
            shutil.copytree(s.dir, tmp("for-" + proxy))
            for g in s.names("gateway"):
                must("gateway", "url", "--dir", tmp("for-" + proxy), "--node", g, f"https://127.0.0.1:{port}")
            s.files[proxy] = tmp(f"for-{proxy}/network.json")
        for file in s.files.values():
            public = dict(json.load(open(file)), ca=open(tmp("ca.pem")).read())
            public["gateways"] = [u.replace("http:", "https:") for u in public["gateways"]]
            json.dump(public, open(file, "w"))
        roster = must("roster", "show", "--dir", s.dir)["nodes"]
        s.peer = {n["name"]: n["address"].rsplit(":", 1)[1] for n in roster if n.get("address")}
        s.group = {n: 4200 + i for i, n in enumerate(s.names())}
        marks = "".join(f"ct state new meta skgid {g} ct mark set {g}\n" for g in s.group.values())
        nft(
            "table inet ks {\nchain note { type filter hook output priority 0;\n" + marks + "}\n"
            "chain cut { type filter hook input priority 0;\n}\n}\n"
        )

    def start(s, *names):
        for n in names:
            super().start(n, group=s.group[n])

    def cut(s, these, those=None):
        """Drops all packets between two sets of nodes. Clients and proxies still reach every gateway."""
        those = those or [n for n in s.names() if n not in these]
        for a, b in (these, those), (those, these):
            marks, ports = ",".join(str(s.group[n]) for n in a), ",".join(s.peer[n] for n in b if n in s.peer)
            if ports:
                nft(f"add rule inet ks cut meta l4proto tcp ct mark {{{marks}}} ct original proto-dst {{{ports}}} drop")

    def heal(s):
        nft("flush chain inet ks cut")

    def proxy(s, name):
        """Starts a proxy on the shipped file. Only its paths, its addresses and its size are changed."""
        program = shutil.which(name)
        need(program, "it needs " + name)
        text = open(f"{SRC}/deploy/proxy/" + {"nginx": "nginx.conf", "haproxy": "haproxy.cfg"}[name]).read()
        for a, b in (
            ("/etc/keelstone/", tmp("")),
            ("listen 443", f"listen 127.0.0.1:{PORTS[name]}"),
            ("bind :443", f"bind 127.0.0.1:{PORTS[name]}"),
            ("maxconn 9000", "maxconn 2000"),
            ("edge1.internal:7400", f"127.0.0.1:{BASE}"),
            ("edge2.internal:7401", f"127.0.0.1:{BASE + 1}"),
        ):
            text = text.replace(a, b)
        file, flags = tmp(name + ".conf"), ["-db", "-f"]
        if name == "nginx":
            temp = "".join(f"{k}_temp_path {tmp('temp')};" for k in "client_body proxy fastcgi uwsgi scgi".split())
            text = (
                f"daemon off; master_process off; pid {tmp('nginx.pid')}; worker_rlimit_nofile 16384;"
                f" events {{ worker_connections 8192; }} http {{ access_log off; {temp}\n{text}}}"
            )
            flags = ["-e", "stderr", "-p", tmp(""), "-c"]
        open(file, "w").write(text)
        log = open(tmp(name + ".log"), "a")
        p = spawn(program, *flags, file, stdout=log, stderr=log)
        need(until(lambda: s.get(PORTS[name], "/ping") < 300, 10), name + " does not serve")
        return p

    def connect(s, port, timeout=3):
        context = ssl.create_default_context(cafile=tmp("ca.pem"))
        return http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=context)

    def get(s, port, path):
        try:
            c = s.connect(port)
            c.request("GET", path)
            return c.getresponse().status
        except OSError:
            return 999


def test():
    drivers = [Driver("Go"), Driver("TS")]
    net = Site("--replicas", 1, "--shards", 2).up()
    for proxy in PORTS:
        net.proxy(proxy)
    for way, file in net.files.items():
        for d in drivers:
            d.ask("new", client=way, network=file, token=net.token)
    say("clients list", json.load(open(net.files["nginx"]))["gateways"])

    def payments(proxy, count):
        with ThreadPoolExecutor(count) as pool:
            asked = []
            for i in range(count):
                asked.append(pool.submit(drivers[i % 2].ask, "spend", client=proxy, source=random_hash()))
                time.sleep(0.05)
        results = [a.result() for a in asked]
        outcomes = collections.Counter(r.get("outcome", "error") for r in results)
        say(
            proxy,
            dict(outcomes),
            "median",
            sorted(r["s"] for r in results)[count // 2],
            "s",
            {r.get("reason") for r in results} - {None},
        )
        return count - outcomes["certified"]

    need(together(*[lambda p=p: payments(p, 40) for p in PORTS]) == [0, 0], "spends fail before the fault")
    net.cut(["gateway-1"], None if CONTROL else net.names("aggregator-1"))
    time.sleep(10)
    say("/health:", [net.get(BASE + g, "/health") for g in (0, 1)])
    direct, haproxy, nginx = together(*[lambda p=p: payments(p, 400) for p in net.files])
    need(direct == 0, "spends fail without a proxy too")
    return haproxy + nginx > 8, f"of 400 payments, {nginx} got no proof behind nginx, and {haproxy} behind HAProxy"


run(test)
