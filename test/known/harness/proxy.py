"""A network with TLS and tokens, behind the shipped configuration of HAProxy."""

import os
import shutil
import socket
import subprocess
from pathlib import Path

from harness.core import BASE, CannotRun, edit, must, wait

PORT = BASE + 450
ADDRESS = f"127.0.0.1:{PORT}"


def listens():
    with socket.socket() as s:
        return s.connect_ex(("127.0.0.1", PORT)) == 0


def up(net, *flags, **settings):
    """Starts both, with these settings for each gateway, and puts a token in the environment."""
    if not shutil.which("haproxy"):
        raise CannotRun("it needs haproxy")
    net.init(*flags)
    cert, key = Path(net.top, "ca.pem"), Path(net.top, "key.pem")
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=test -addext"
    must(*request.split(), "subjectAltName=DNS:edge1.internal,IP:127.0.0.1", "-keyout", key, "-out", cert)
    Path(net.top, "public.pem").write_text(cert.read_text() + key.read_text())
    os.environ["KEELSTONE_TOKEN"] = net.new_token("phones", 20000)
    for g in net.names("gateway"):
        shutil.copy(cert, f"{net.dir}/{g}/tls.crt")
        shutil.copy(key, f"{net.dir}/{g}/tls.key")
        edit(f"{net.dir}/{g}/config.json", trusted_proxies=["127.0.0.1/32"], **settings)
    edit(net.file, ca=cert.read_text(), gateways=["https://" + g for g in net.gateways])
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")

    text = ""
    for line in open("deploy/proxy/haproxy.cfg"):
        if "edge1.internal:7400" in line:
            for i, g in enumerate(net.gateways):
                text += line.replace("edge1.internal:7400", g).replace("gateway-0", f"gateway-{i}")
        elif "edge2.internal" not in line:
            text += line
    text = text.replace("/etc/keelstone", net.top).replace("bind :443", "bind " + ADDRESS)
    config = Path(net.top, "haproxy.cfg")
    config.write_text(text.replace("maxconn 9000", "maxconn 4000"))
    net.others.append(subprocess.Popen(["haproxy", "-db", "-f", config]))
    if not wait(listens, 10):
        raise CannotRun("haproxy did not start")
