"""The Go and Node clients should honour HTTPS_PROXY and NO_PROXY. Under the same usual settings, `keelstone lookup` and
the TypeScript SDK do different things: a proxy given with no scheme, a network given in NO_PROXY, and
HTTPS_PROXY beside an empty https_proxy. The gateway and the proxy are the script's own, in a network namespace of its own.
CONTROL=1 gives each setting in its plainest form. It needs root."""

import json
import os
import socket
import socketserver
import subprocess
import threading

from harness.clients import BASE, CONTROL, K, Net, node, own_network_namespace, random_hash, run, say, tmp

own_network_namespace()
HOST = "10.77.0.1"
tunnels = []
APP = r"""
import * as k from "@keelstone/sdk"; import fs from "node:fs";
try { console.log((await new k.Client(k.parseNetwork(fs.readFileSync(process.argv[2])), { timeoutMs: 4000 }).lookup(k.hashOf("state"))).outcome); } catch (e) { console.log(`${e.name}: ${e.message}`); }
process.exit(0);
"""


class Proxy(socketserver.StreamRequestHandler):
    """Tunnels to the gateway, and nowhere else."""

    def handle(s):
        tunnels.append(s.rfile.readline())
        while s.rfile.readline().strip():
            pass
        far = socket.create_connection((HOST, BASE))
        s.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")

        def pipe(a, b):
            try:
                while data := a.recv(65536):
                    b.sendall(data)
            except OSError:
                pass

        threading.Thread(target=pipe, args=(far, s.connection), daemon=True).start()
        pipe(s.connection, far)


def test():
    for name in [n for n in os.environ if n.lower().endswith("_proxy")]:
        del os.environ[name]
    subprocess.run(["ip", "address", "add", HOST + "/32", "dev", "lo"], check=True)
    open(tmp("hosts"), "w").write(HOST + "\n")
    net = Net("--hosts", tmp("hosts"), "--archive", "none", "--replicas", 1, "--gateways", 1)
    net.dir += "/" + HOST
    net.up()
    server = socketserver.ThreadingTCPServer(("127.0.0.1", BASE + 150), Proxy)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    bare = f"127.0.0.1:{BASE + 150}"
    url = "http://" + bare
    differ = []
    cases = {
        "HTTPS_PROXY=host:port": {"HTTPS_PROXY": url if CONTROL else bare},
        "NO_PROXY=10.0.0.0/8": {"HTTPS_PROXY": url, "NO_PROXY": HOST if CONTROL else "10.0.0.0/8"},
        "HTTPS_PROXY and an empty https_proxy": {"HTTPS_PROXY": url, "https_proxy": url if CONTROL else ""},
    }
    for case, settings in cases.items():
        env = {**os.environ, **settings}
        did = {}
        for who in ("Go", "Node"):
            tunnels.clear()
            if who == "Node":
                said = node("app.mjs", APP, net.file, env=env).communicate(timeout=30)[0].strip()
            else:
                out = json.loads(
                    subprocess.run(
                        [K, "lookup", "--network", net.file, "--state-id", random_hash(), "--timeout", "4s", "--json"],
                        env=env,
                        capture_output=True,
                    ).stdout
                )
                said = out.get("outcome") or out["error"]
            did[who] = f"failed ({said[:80]})" if said != "unspent" else "used the proxy" if tunnels else "went direct"
        say(f"{case}: {did}")
        if len({d.split(" (")[0] for d in did.values()}) > 1:
            differ.append(case)
    return bool(
        differ
    ), f"the two clients differ under: {'; '.join(differ)}" if differ else "the two clients did the same"


run(test)
