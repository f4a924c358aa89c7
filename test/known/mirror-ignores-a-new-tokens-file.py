"""A mirror on loopback, as behind a proxy, chooses its tokens file once, at its start. A tokens.json that is put in its folder
later is never read, and anyone still downloads the tree. And if the file is missing at a restart, the mirror opens to all.
CONTROL=1 has the file there at each start."""

import os
import shutil
import time

from harness.clients import BASE, CONTROL, Net, Spend, cli, must, need, run, start_mirror, tmp


def test():
    net = Net("--replicas", 1, "--archive", tmp("archive"))
    token = must("token", "add", "--dir", net.dir, "regulator", "--audit")["token"]
    net.up()
    top = net.spend(Spend(), "--token", token)[1]["round"]
    must("mirror", "--network", net.file, "--archive", tmp("archive"), "--dir", tmp("copy"), "--to", top)

    def put():
        return shutil.copy(net.dir + "/operator/tokens.json", tmp("copy/tokens.json"))

    def audit(*flags):
        return cli("audit", "--network", net.file, "--gateway", net.url(900), "--from", 0, "--to", top, *flags)[0]

    if CONTROL:
        put()
    mirror = start_mirror(net, BASE + 900)
    put()
    time.sleep(6)
    need(audit("--token", token) == 0, "the regulator cannot audit")
    added = audit()
    mirror.kill()
    mirror.wait()
    mirror = start_mirror(net, BASE + 900)
    need(audit() != 0, "a restart does not close it")
    mirror.kill()
    mirror.wait()
    if not CONTROL:
        os.remove(tmp("copy/tokens.json"))
    start_mirror(net, BASE + 900)
    put()
    time.sleep(6)
    lost = audit()
    return (
        0 in (added, lost),
        f"6 s after tokens.json is in place, an audit with no token exits with {added}; after a start without the file, which was then put back, with {lost}",
    )


run(test)
