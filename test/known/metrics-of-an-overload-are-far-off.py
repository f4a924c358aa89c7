"""On two cores that are overloaded, `admit_rate` or the gateway's count of refusals is far from what clients get.
Right: each is within a factor of two. CONTROL=1 offers a load that is carried, so only the refusals can be compared."""

import json
import os
import statistics
import subprocess
import time

from harness.core import CONTROL, CannotRun, K, main

SECONDS = 10


def test(net):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # the nodes and the load inherit it
    net.up("--replicas", 1, "--archive", "none")
    flags = ["--rate", "1000" if CONTROL else "80000", "--duration", f"{SECONDS}s", "--json"]
    bench = subprocess.Popen([K, "bench", "--network", net.file, *flags], stdout=-1, stderr=subprocess.DEVNULL)
    net.others.append(bench)
    rates = [time.sleep(1) or net.metric("aggregator-0-0", "keelstone_aggregator_admit_rate") for _ in range(SECONDS)]
    report = json.loads(bench.communicate(timeout=200)[0])
    counted = net.metric("gateway-0", "keelstone_gateway_refusals_total")
    refused, served = report["refused"], report["certified"] / SECONDS
    if not CONTROL and refused < report["offered"] / 10:
        raise CannotRun("the load was carried")
    shown = statistics.median(rate for rate in rates if rate is not None)
    off = 2 * counted < refused or (not CONTROL and shown > 2 * served)
    return (
        off,
        f"{counted:.0f} of {refused} refusals are counted, and admit_rate is {shown:.0f} at {served:.0f} a second",
    )


main(test)
