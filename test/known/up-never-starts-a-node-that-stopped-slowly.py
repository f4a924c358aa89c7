"""`up` is killed and run again at once. The only gateway's old process takes 14 s to go (SIGSTOP stands for a stalled disk or machine).
"`up` starts a node whose earlier process was still stopping" (CHANGELOG.md). CONTROL=1: it takes 4 s."""

import os
import signal
import subprocess
import time

from harness.clients import CONTROL, K, Net, need, own_network_namespace, run, say, spawn, tmp, until

own_network_namespace()


def test():
    net = Net("--gateways", 1, "--replicas", 1)

    def log(n):
        return open(tmp(n)).read()

    def up(n):
        return spawn(K, "up", "--dir", net.dir, stdout=open(tmp(n), "w"), stderr=subprocess.STDOUT)

    first = up("1")
    need(until(lambda: "ready:" in log("1"), 60), log("1"))
    pid = int(open(net.dir + "/gateway-0/pid").read().split()[0])
    os.kill(pid, signal.SIGSTOP)
    try:
        first.kill()
        first.wait()
        second = up("2")
        time.sleep(4 if CONTROL else 14)
    finally:
        os.kill(pid, signal.SIGCONT)
    ok = until(lambda: "ready:" in log("2"), 20)
    say(log("2")[-500:])
    second.terminate()
    second.wait()
    return (
        not ok,
        "up is ready" if ok else "20 s after the old process went, up has not started the gateway, and still waits",
    )


run(test)
