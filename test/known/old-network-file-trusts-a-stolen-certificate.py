"""After `operator rotate`, a client with the old network.json gives its token to whoever has a certificate of the
old authority. Right: it does not. CONTROL=1 gives the client the new file."""

import contextlib
import shutil
import socket
import ssl
import subprocess
import threading
from pathlib import Path

from harness.clients import BASE, CONTROL, K, Net, cli, must, need, random_hash, run, spawn, tmp, until


def test():
    Path(tmp("hosts")).write_text("localhost\n")
    net = Net("--hosts", tmp("hosts"), "--archive", "none")
    folders = list(Path(net.dir, "localhost").glob("*-*"))
    token = must("token", "add", "--dir", net.dir, "shop")["token"]
    shutil.copy(net.file, tmp("old.json"))
    for folder in folders:
        spawn(K, "node", folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(until(net.ready, 120), "the network never became ready")
    stolen = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    stolen.load_cert_chain(net.dir + "/localhost/gateway-0/tls.crt", net.dir + "/localhost/gateway-0/tls.key")
    rotation = spawn(K, "operator", "rotate", "--dir", net.dir, "--timeout", "100s")
    trust = Path(net.dir, "operator", "operator.json")
    need(until(trust.exists, 60), "no new key")
    for folder in folders:
        shutil.copy(trust, folder)
    need(rotation.wait() == 0, "the rotation failed")
    listener, heard = socket.create_server(("127.0.0.1", BASE + 900)), []

    def impersonate():
        while True:
            with contextlib.suppress(OSError), stolen.wrap_socket(listener.accept()[0], server_side=True) as s:
                heard.append(s.recv(65536))

    threading.Thread(target=impersonate, daemon=True).start()
    file, url = net.file if CONTROL else tmp("old.json"), f"https://localhost:{BASE + 900}"
    flags = "--network", file, "--gateway", url, "--token", token, "--timeout", "10s"
    _, out = cli("lookup", "--state-id", random_hash(), *flags)
    if any(token.encode() in request for request in heard):
        return True, "the client sent its token to the holder of the old certificate"
    return False, f"the client said: {out.get('error')}"


run(test)
