"""On a network with no archive, `recover --backup` is interrupted once it has published its roster, and the certifiers then come back on a
snapshot. The rerun does not look at the backup that it is given, nor at the round that the first run saw, and has a round certified again.
CONTROL=1 leaves out the first run."""

import os
import shutil
import time

from harness.core import CONTROL, CannotRun, K, certify, main, must, say, wait


def snap(src, dst):
    """A snapshot of a disk keeps inodes. Keelstone looks at one file's, which never changes."""
    return os.link(src, dst) if os.path.basename(src) == "stamp" else shutil.copy2(src, dst)


def interrupt_once_published(net, command):
    p = net.begin(*command)

    def published():
        p.out.seek(0)
        return "published roster" in p.out.read()

    if not wait(published, 60, 0.005):
        raise CannotRun("recover published no roster")
    p.kill()
    p.wait()
    say("recover is killed once it has published its roster")


def test(net):
    net.up("--round", "250ms", "--archive", "none")
    certify(net, 1)
    time.sleep(2)
    certifiers, backup = net.names("certifier"), net.top + "/shard-0.backup"
    site = certifiers + net.names("gateway")
    net.stop(*net.names())
    for n in site:
        shutil.copytree(f"{net.dir}/{n}", f"{net.top}/snap/{n}", copy_function=snap)
    say("a snapshot of the certifiers and the gateway")
    net.start(*net.names())
    net.need(net.ready, 60, "the network")
    time.sleep(3)
    first = certify(net, 2)
    time.sleep(1)
    say(must(K, "backup", f"{net.dir}/aggregator-0-0", "--out", backup).strip())
    net.destroy(*net.names("aggregator"))
    command = ["recover", "--shard", 0, "--backup", backup, "--timeout", "25s"]
    if not CONTROL:
        interrupt_once_published(net, command)

    net.kill(*site)
    for n in site:
        shutil.rmtree(f"{net.dir}/{n}")
        os.rename(f"{net.top}/snap/{n}", f"{net.dir}/{n}")
    net.start(*site)
    time.sleep(3)
    old = net.status()["round"]
    say("the certifiers are back on the snapshot, at round", old)
    # The new folders are not started meanwhile, as when they have to be copied to their machines.
    p = net.begin(*command)
    wait(lambda: p.poll() is not None, 40)
    now = net.status()["round"]
    say("the network's round is now", now)
    net.finish(p, 1)

    def forked():
        return sum(os.path.exists(net.data(n) + "/forked") for n in certifiers)

    wait(lambda: forked() == 7, 12)
    say("certifiers that hold two certified rounds that cannot be on one chain:", forked())
    outcome, second = net.pay(2, 2)
    if outcome == "certified" and net.both_verify(first, second):
        return True, "a state that the backup has as spent was certified to another payload"
    for n in net.names("aggregator")[:1]:
        net.warnings(n)
    if forked():
        return True, "the rerun had round %d certified a second time, though its backup has later rounds" % now
    return False, "no round was certified again"


main(test)
