"""A stopped network with no archive is copied to another folder, as by a move to another disk, and started with `up`.

Right: within 30 s `up` is ready, or names `resume` or `status`. CONTROL=1 renames the folder instead.
"""

import os
import shutil
import subprocess

from harness.core import CONTROL, K, certify, main, must, say, wait


def test(net):
    net.up("--archive", "none")
    certify(net, 1)
    net.stop(*net.names())
    moved = net.top + "/moved"
    if CONTROL:
        os.rename(net.dir, moved)
    else:
        must("cp", "-a", net.dir, moved)
        shutil.rmtree(net.dir)
    with open(net.top + "/up.out", "w") as out:
        up = subprocess.Popen([K, "up", "--dir", moved], stdout=out, stderr=out)
    try:
        told = wait(lambda: any(word in open(out.name).read() for word in ("ready:", "resume", "status")), 30)
    finally:
        up.terminate()
        up.wait()
    say(open(out.name).read())
    return not told, "up is ready, or says what to do" if told else "up waits for ever, and does not say why"


main(test)
