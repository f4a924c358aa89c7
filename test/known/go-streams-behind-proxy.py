"""The Go client behind the proxy that HTTPS_PROXY names. Single calls (`spend`) and streams (`bench`) should both honour it.
1. An HTTP proxy refuses a tunnel with a status line that has no reason phrase ("HTTP/1.1 503"). That should be an error, not a panic.
2. HTTPS_PROXY=socks5h://..., which net/http takes. Streams should work, as single calls do.
CONTROL=1 adds the reason phrase, and writes socks5://. It needs root, for its own network namespace."""

import json
import os
import socket
import subprocess
import threading
import time

from harness.deployment import (
    BASE,
    CONTROL,
    ENV,
    CannotRun,
    K,
    ks,
    must,
    private,
    procs,
    run,
    say,
    sh,
    spawn,
    top,
    until,
)

refusing = threading.Event()


def serve(client):
    with client:
        first = client.recv(4096)
        if first[:1] == b"\5":
            client.sendall(b"\5\0")
            port = int.from_bytes(client.recv(4096)[-2:], "big")
            granted = b"\5\0\0\1\0\0\0\0\0\0"
        elif refusing.is_set():
            return client.sendall(
                b"HTTP/1.1 503" + b" Service Unavailable" * CONTROL + b"\r\nContent-Length: 0\r\n\r\n"
            )
        else:
            port, granted = int(first.split()[1].split(b":")[1]), b"HTTP/1.1 200 OK\r\n\r\n"
        try:
            gateway = socket.create_connection(("127.0.0.1", port))
        except OSError:
            return
        client.sendall(granted)

        def pump(a, b):
            try:
                while data := a.recv(65536):
                    b.sendall(data)
            except OSError:
                pass
            try:
                b.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        threading.Thread(target=pump, args=(gateway, client), daemon=True).start()
        pump(client, gateway)


def main():
    sh("ip", "link", "set", "lo", "up")
    sh("ip", "addr", "add", "10.9.0.1/32", "dev", "lo")
    listener = socket.create_server(("127.0.0.1", BASE + 100))

    def accept():
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    net = top + "/net"
    open(top + "/hosts.txt", "w").write("10.9.0.1\n")
    must("init", "--dir", net, "--hosts", top + "/hosts.txt", "--archive", "none", "--base-port", BASE)
    ENV["KEELSTONE_TOKEN"] = json.loads(
        must("token", "add", "--dir", net, "shop", "--rate", 1000, "--json").splitlines()[0]
    )["token"]
    must("keygen", "--out", top + "/key")
    for n in os.listdir(net + "/10.9.0.1"):
        if os.path.exists(f"{net}/10.9.0.1/{n}/config.json"):
            spawn(n, K, "node", f"{net}/10.9.0.1/{n}")
    network = "--network", net + "/network.json"
    if not until(lambda: ks("status", *network, "--require", "all", "--timeout", "2s")[0] == 0, 40):
        raise CannotRun("never ready")

    def spend():
        return ks("spend", *network, "--key", top + "/key", "--source", os.urandom(32).hex(), "--payload", "11" * 32)[
            1
        ].splitlines()[0]

    bench = [
        K,
        "bench",
        *network,
        "--rate",
        "20",
        "--connections",
        "4",
        "--call-share",
        "0",
        "--timeout",
        "5s",
        "--json",
    ]
    faults = []

    ENV["HTTPS_PROXY"] = f"http://127.0.0.1:{BASE + 100}"
    say("through the HTTP proxy, a single call:", spend())
    p = procs["bench"] = subprocess.Popen(
        bench + ["--duration", "10s"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=ENV
    )
    time.sleep(4)
    refusing.set()
    procs["gateway-0"].terminate()
    procs["gateway-0"].wait()
    say("the gateway restarts, and meanwhile the proxy refuses tunnels to it")
    time.sleep(1)
    spawn("gateway-0", K, "node", net + "/10.9.0.1/gateway-0")
    time.sleep(1)
    refusing.clear()
    output = p.communicate(timeout=60)[0]
    if "panic:" in output:
        faults.append("a proxy's refusal makes the client panic")
        for line in output[output.index("panic:") :].splitlines()[:6]:
            say("  ", line[:170])
    else:
        say("the streams' process ended with", p.returncode)

    ENV["HTTPS_PROXY"] = f"socks5{'' if CONTROL else 'h'}://127.0.0.1:{BASE + 100}"
    single = spend()
    say(f"through {ENV['HTTPS_PROXY']}, a single call:", single)
    if single != "certified":
        raise CannotRun("the proxy does not work")
    report = json.loads(
        subprocess.run(bench + ["--duration", "3s"], capture_output=True, text=True, env=ENV, timeout=90).stdout
    )
    say("streams:", {k: report[k] for k in ("error", "offered", "certified") if report.get(k) is not None})
    if not report.get("certified"):
        faults.append("streams fail through a proxy that single calls use")
    return (1, "BUG: " + ", and ".join(faults)) if faults else (0, "OK: streams work through both proxies")


private("--net")
run(main)
