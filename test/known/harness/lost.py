"""The loss of every disk of a local network, and the steps of docs/tasks/every-disk-lost.md."""

import glob
import json
import os
import re
import shutil
import signal

from harness.core import CannotRun, K, each, must, run, say, wait

SEATS = [f"certifier-{seat}" for seat in range(7)]
KEPT = ["operator", "gateway-0", *SEATS]


def back_up(net, *names):
    def one(name):
        must(K, "backup", f"{net.dir}/{name}", "--with-keys", "--out", f"{net.top}/{name}.new")
        os.rename(f"{net.top}/{name}.new", f"{net.top}/{name}.backup")

    each(one, names)


def objects(place, *folders):
    return {p for f in folders for p in glob.glob(f"{place}/{f}/**", recursive=True) if os.path.isfile(p)}


def lag(place, *folders):
    """Returns a function that takes back what has been written to some of an archive's folders since."""
    before = objects(place, *folders)
    return lambda: [os.remove(p) for p in objects(place, *folders) - before]


def lose_all(net):
    running = [n for n in net.procs if net.alive(n)]
    net.send(signal.SIGSTOP, *running)
    net.kill(*running)
    shutil.rmtree(net.dir)
    net.procs, net.keys = {}, {}
    say("every disk is lost")


def restore(net):
    """Steps 1 to 3."""
    os.makedirs(net.dir)
    each(lambda n: must(K, "restore", f"{net.dir}/{n}", "--from", f"{net.top}/{n}.backup"), KEPT)
    shutil.copy(net.dir + "/operator/network.json", net.file)
    version = {n: json.loads(must(K, "roster", "show", "--dir", f"{net.dir}/{n}", "--json"))["version"] for n in KEPT}
    newest = max(KEPT, key=version.get)
    for n in KEPT:
        if version[n] != version[newest]:
            shutil.copy(f"{net.dir}/{newest}/chain.json", f"{net.dir}/{n}/chain.json")
    net.start(*KEPT[1:])
    wait(lambda: sum(bool(n.get("up")) for n in net.nodes().values()) >= 7, 8)


def said(command):
    command.out.seek(0)
    return command.out.read()


def recover(net, *flags, seats=None, limit=60):
    """Steps 4 to 7. Returns the exit code, and the text."""
    command = net.begin("recover", "--shard", "all", *flags)
    wait(lambda: net.start_new() or command.poll() is not None or "If no round after" in said(command), 30)
    if "If no round after" in said(command):
        resumed = run(K, "resume", "--last-state", *(seats or [f"{net.dir}/{n}" for n in SEATS if net.alive(n)]))
        say("resume:", (resumed.stdout + resumed.stderr)[:60])
    return net.finish(command, limit)


def advised(text):
    """The round that `recover` says to give up after, or None."""
    rounds = re.findall(r"add --give-up-after (\d+)", text)
    return int(rounds[-1]) if rounds else None


def replace(net, seat):
    """docs/tasks/replace-a-certifier.md."""
    name, key = SEATS[seat], f"{net.top}/seat-{seat}.key"
    public = json.loads(must(K, "keygen", "--json", "--out", key))["public_key"]
    flags = "--seat", seat, "--public-key", public
    must(K, "certifier", "approve", *flags, *[f"{net.dir}/{n}" for n in SEATS if n != name])
    command = net.begin("certifier", "replace", *flags)
    if not wait(lambda: "must copy their key" in said(command), 30):
        raise CannotRun("the newcomer got no folder")
    net.kill(name)
    shutil.copy(key, f"{net.dir}/{name}/node.key")
    net.start(name)
    code, text = net.finish(command, 40)
    if "NOT YET SEATED" in text:
        code, text = net.op("certifier", "replace", *flags)
    if code != 0:
        raise CannotRun("the replacement failed")
