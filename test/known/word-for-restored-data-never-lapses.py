"""`resume --last-state` on restored data has no date, though its help and docs/operating.md say that it lapses in 15 minutes.

A stopped network is restored from its backups, and the operator truly gives the word. The disk is snapshotted, and the network runs on.
Over 15 minutes after the word, the disk goes back to the snapshot. Nobody runs `resume` now. Right: the restored nodes wait for it.
It takes 16 minutes. CONTROL=1 takes the snapshot just before the word, and does not wait.
"""

import time

from harness.core import CONTROL, Disk, K, certify, main, must, own_mounts, rival, say


def test(net):
    net.init("--archive", "none", "--replicas", 1)
    restored = net.names("certifier") + net.names("aggregator")
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    certify(net, 1)
    net.stop(*net.names())
    for n in restored:
        must(K, "backup", f"{net.dir}/{n}", "--out", f"{net.top}/{n}.backup")
        must(K, "restore", f"{net.dir}/{n}", "--from", f"{net.top}/{n}.backup", "--replace")
    disk = Disk(net, "disk", net.names())
    if CONTROL:
        disk.snapshot()
    say(must(K, "resume", "--last-state", *[f"{net.dir}/{n}" for n in restored]).splitlines()[0])
    given = time.time()
    if not CONTROL:
        disk.snapshot()
    net.start(*net.names())
    net.need(net.ready, 90, "the network to go on")
    first = certify(net, 2)
    net.stop(*net.names())

    time.sleep(0 if CONTROL else given + 15 * 60 + 5 - time.time())
    disk.roll_back()
    say("the nodes start %.0f s after the word" % (time.time() - given))
    net.start(*net.names())
    return rival(net, first, "a word that is over 15 minutes old let one state be certified to two payloads")


own_mounts()
main(test)
