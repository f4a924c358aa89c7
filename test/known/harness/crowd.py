"""A crowd of phones that wait for turns. phones/main.go has the fields of a job and of each phone's report."""

import json
import time

from harness.core import CannotRun, edit, run, say, tally


def up(net, capacity):
    """Starts a network whose gateway takes so many spends a second."""
    net.init("--replicas", 1)
    edit(net.dir + "/gateway-0/config.json", capacity=capacity)
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")


def play(net, after=0, **job):
    """Returns the reports. A new gateway overrates its pace at first, so the crowd can come some seconds after."""
    program, begin = net.top + "/phones", time.time() + after
    built = run("go", "build", "-o", program, "./test/known/harness/phones", timeout=300)
    time.sleep(max(0, begin - time.time()))
    r = (
        built
        if built.returncode
        else run(program, json.dumps(dict(job, network=net.file)), timeout=job["patience"] + 60)
    )
    if r.returncode:
        raise CannotRun("the phones failed: " + r.stderr[:300])
    reports = [json.loads(line) for line in r.stdout.splitlines()]
    say("outcomes:", tally(p["Outcome"] for p in reports))
    return reports


def need_most(some, count, what):
    if len(some) < 0.9 * count:
        raise CannotRun(f"only {len(some)} of {count} {what}")
