"""With no archive, `recover --backup` is interrupted once it has published its roster, and the certifiers then come back on a snapshot.
The pending change has the round that this run saw, but only the very same command reads it. A run with an older backup, which fits the
certifiers, goes behind it, and a state is spent twice. CONTROL=1 repeats the same command, which refuses."""

import os
import shutil
import time

from harness.core import CONTROL, CannotRun, K, certify, main, must, say, wait


def snap(src, dst):
    """A snapshot of a disk keeps inodes. Keelstone looks at one file's."""
    return os.link(src, dst) if os.path.basename(src) == "stamp" else shutil.copy2(src, dst)


def printed(p):
    p.out.seek(0)
    return p.out.read()


def interrupt_once_published(net, command):
    p = net.begin(*command)
    if not wait(lambda: "published roster" in printed(p), 60, 0.005):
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
    older = net.top + "/older.backup"
    must(K, "backup", f"{net.dir}/aggregator-0-0", "--out", older)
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
    interrupt_once_published(net, command)

    net.kill(*site)
    for n in site:
        shutil.rmtree(f"{net.dir}/{n}")
        os.rename(f"{net.top}/snap/{n}", f"{net.dir}/{n}")
    net.start(*site)
    time.sleep(3)
    old = net.status()["round"]
    say("the certifiers are back on the snapshot, at round", old)
    if not CONTROL:
        command[4] = older
    p = net.begin(*command)
    wait(lambda: p.poll() is not None or "restart is certified" in printed(p), 40)
    code, _ = net.finish(p, 30)
    if code != 0:
        return False, "the second run did not recover the shard"
    outcome, second = net.pay(2, 2)
    if outcome == "certified" and net.both_verify(first, second):
        return True, "recover went behind the round in its pending change, and a state is certified to two payloads"
    return False, "the rival's outcome is %s" % outcome


main(test)
