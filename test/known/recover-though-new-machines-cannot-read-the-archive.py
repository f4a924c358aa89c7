"""Shard 0 is lost. The operator's machine has the archive, and the new replicas see an empty mount point there.

Right: `recover` ends, having brought the shard back or changed nothing. CONTROL=1 lets them see the archive.
"""

from harness.core import CONTROL, main, must


def test(net):
    hiding = ["unshare", "-Urm", "sh", "-c", f'mount -t tmpfs none {net.archive} && exec "$@"', "-"]
    net.up("--round", "250ms", "--archive", net.archive)
    must(*hiding, "true")
    net.spends(24)
    net.need(net.current, 60, "a current archive")
    net.destroy(*net.names("aggregator-0-"))
    if not CONTROL:
        start = net.start
        net.start = lambda *names: start(*names, under=hiding)
    code, text = net.op("recover", "--shard", 0, limit=60)
    return code != 0 and "published roster" in text, f"recover exits with {code}"


main(test)
