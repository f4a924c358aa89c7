"""One gateway whose data/ is read-only keeps a sound network from starting, though every node runs and every disk reads.

Right: rounds go on after the full stop. CONTROL=1 leaves the disk writable.
"""

from harness.core import CONTROL, K, certify, details, main, own_mounts, run, say, wait


def test(net):
    net.up("--gateways", 2)
    certify(net, 1)
    net.stop("gateway-1")
    if not CONTROL:
        net.mount("--bind", "-o", "ro", net.data("gateway-1"), net.data("gateway-1"))
    say("gateway-1's stored round reads:", len(open(net.data("gateway-1") + "/newest", "rb").read()), "bytes")
    net.start("gateway-1")
    net.need(lambda: net.alive("gateway-1") and net.ready(), 30, "the gateway to be ready")
    say(
        "a spend at gateway-1:",
        net.spend(gateway=1)["o"],
        "| status --require all exits",
        run(K, "status", "--network", net.file, "--require", "all").returncode,
    )
    net.stop(*net.names())
    net.start(*net.names())
    if wait(net.ready, 40):
        return False, "rounds go on"
    details(net, "certifier-0", "aggregator-0-0", "gateway-1")
    net.warnings("gateway-1", 1)
    return True, "every node runs on an intact disk, and rounds stay paused"


own_mounts()
main(test)
