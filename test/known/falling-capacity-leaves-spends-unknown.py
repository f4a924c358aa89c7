"""If a steady load loses most of its cores or its disk, spends end unknown, proofs stop, or the lead keeps moving.

Promise: what the shards cannot take is refused, and an accepted spend has its outcome in ten rounds (README).
The servers have half of the machine. For 30 s they get a fifth of that, and later other writers fill their disk for 30 s.
Each time, at most 0.1% may end unknown or expire, proofs may stop for 3 s, and the lead may move once. From 10 s
afterwards, 99% must be served.
It needs 32 idle cores. RATE sets the spends a second. CONTROL=1 leaves both faults out.
"""

import json
import os
import subprocess
import time

from harness.core import CONTROL, CannotRun, K, main, run

RATE = int(os.environ.get("RATE", 65000))
CORES = sorted(os.sched_getaffinity(0))
SERVERS, LOAD = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]


def listed(cores):
    return ",".join(map(str, cores))


def starve(net):
    for cores, seconds in (SERVERS[: len(SERVERS) // 5], 30), (SERVERS, 0):
        for p in net.procs.values():
            run("taskset", "-a", "-p", "-c", listed(cores), p.pid)
        time.sleep(seconds)


def saturate(net):
    loop = 'while :; do dd if=/dev/zero of="$0" bs=8M count=64 oflag=direct conv=notrunc status=none; done'
    for writer in [subprocess.Popen(["timeout", "30", "sh", "-c", loop, f"{net.top}/other-{i}"]) for i in range(6)]:
        writer.wait()


def moves(net):
    counts = [net.metric(n, "keelstone_aggregator_lead_moves_total", timeout=20) for n in net.names("aggregator")]
    return sum(count or 0 for count in counts)


def total(report, begin, end, *keys):
    return sum(second[key] for second in report["seconds"][begin:end] for key in keys)


def judge(report, at, moved):
    """Returns whether the fault that began at this second did too much harm, and the figures."""
    lost = total(report, at - 3, at + 40, "unknown", "expired") / total(report, at, at + 30, "offered")
    failed = total(report, at + 40, at + 55, "refused", "unknown") / total(report, at + 40, at + 55, "offered")
    gap = longest = 0
    for second in report["seconds"][at : at + 55]:
        gap = gap + 1 if second["proofs"] < RATE / 1000 else 0
        longest = max(longest, gap)
    figures = f"{lost:.2%} unknown or expired, no proof for {longest} s, {moved} moves, {failed:.1%} failed afterwards"
    return lost > 0.001 or longest > 3 or moved > 1 or failed > 0.01, figures


def test(net):
    if len(CORES) < 32:
        raise CannotRun("it needs 32 cores")
    del os.environ["GOMAXPROCS"]
    net.init("--leaves", 20_000_000, "--gateways", 3)
    net.start(*net.names(), under=("taskset", "-c", listed(SERVERS)))
    net.need(net.ready, 180, "the network to be ready")
    os.sync()
    start, faults, moved = int(time.time()) + 10, {25: starve, 85: saturate}, {}
    flags = "--network", net.file, "--rate", str(RATE), "--duration", "145s", "--start", str(start), "--json"
    bench = subprocess.Popen(["taskset", "-c", listed(LOAD), K, "bench", *flags], stdout=subprocess.PIPE)
    net.others.append(bench)
    for at, fault in faults.items():
        time.sleep(max(0, start + at - time.time()))
        before = moves(net)
        if not CONTROL:
            fault(net)
        time.sleep(max(0, start + at + 55 - time.time()))
        moved[at] = moves(net) - before
    report = json.loads(bench.communicate(timeout=160)[0])
    if total(report, 8, 22, "refused") or report["send_lag"]["p99_ms"] > 500:
        raise CannotRun(f"this machine does not carry {RATE} a second")
    if (died := [n for n in net.names() if not net.alive(n)]) or report["wrong"]:
        return True, f"{report['wrong']} answers were wrong, and these nodes died: {died}"
    verdicts = {fault.__name__: judge(report, at, moved[at]) for at, fault in faults.items()}
    return any(bad for bad, _ in verdicts.values()), "; ".join(f"{name}: {v[1]}" for name, v in verdicts.items())


main(test)
