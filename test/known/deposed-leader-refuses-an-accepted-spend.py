"""A site with a gateway and the shard's leader loses its links in two steps: first to three certifiers, and 0.6 s later
to all. A new leader is elected within a second, and accepts a spend. The wallet restarts, and sends it again at the
cut-off gateway, with a timeout of half a second. That gateway counts the followers as heard for 1.5 s, so it passes on
its old leader's "no quorum" as not_logged, and the wallet says *refused* of a spend that is accepted, and is certified.
With GAP=0, one clean cut, it shows less often. CONTROL=1 has the same cuts, and sends the spend again 2 s later.
It needs root and nft."""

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
    Net,
    Spend,
    must,
    need,
    own_network_namespace,
    run,
    say,
    spawn,
    tmp,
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
    net = Site().up()
    near, far = (f"https://127.0.0.1:{BASE + g}" for g in (1, 0))
    net.spend(Spend())
    shown = 0
    for _ in range(5):
        need(until(net.ready, 30), "the network is not ready")
        site, spend = ["gateway-1", net.leader()], Spend()
        if gap := float(os.environ.get("GAP", "0.6")):
            net.cut(site, net.names("certifier")[:3])
            time.sleep(gap)
        net.cut(site)
        began = time.time()
        c = net.connect(BASE, 15)
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + net.token}
        c.request("POST", "/keelstone.v1.Gateway/Spend", json.dumps(spend.json(net, return_accepted=True)), headers)
        first, at = json.loads(c.getresponse().read()).get("outcome"), time.time() - began
        time.sleep(2 if CONTROL else 0)
        with ThreadPoolExecutor(10) as pool:
            again = []
            for _ in range(10):
                again.append(pool.submit(net.spend, spend, "--gateway", near, "--timeout", "500ms"))
                time.sleep(0.1)
        said = collections.Counter((code, out.get("outcome")) for code, out in (a.result() for a in again))
        time.sleep(2)
        found = net.lookup(spend, "--gateway", far)
        net.heal()
        say(f"{first} after {at:.2f} s; sent again (exit, outcome): {dict(said)}; in the end {found.get('outcome')}")
        shown += first == "OUTCOME_ACCEPTED" and said[5, "refused"] > 0 and found.get("payload") == spend.payload
        time.sleep(3)
    return (
        shown > 0,
        f"in {shown} of 5 cuts, keelstone spend said refused of a spend that had been accepted, and was certified",
    )


run(test)
