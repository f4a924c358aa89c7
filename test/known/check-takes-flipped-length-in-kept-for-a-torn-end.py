"""`keelstone check` "verifies every checksum", but one flipped bit in the length of the FIRST record of a file in kept/ makes it
pass over the whole file, and say "intact". The certifier can then serve none of that file's rounds.
CONTROL=1 flips a bit of the record's payload instead. Right in both cases: exit 1."""

import glob
import os
import time

from harness.core import CONTROL, CannotRun, K, main, run, say


def test(net):
    net.up("--archive", net.archive)
    net.spends(10)
    time.sleep(3)
    net.stop(*net.names())
    n = "certifier-0"
    if run(K, "check", f"{net.dir}/{n}").returncode:
        raise CannotRun("it is not intact to begin with")
    path = max(glob.glob(net.data(n) + "/kept/*.rounds.*"), key=os.path.getsize)
    data, records, at = bytearray(open(path, "rb").read()), 0, 0
    while at < len(data):
        at, records = at + 8 + int.from_bytes(data[at : at + 4], "big"), records + 1
    data[20 if CONTROL else 1] ^= 8  # byte 1: the length grows by 512 KiB
    open(path, "wb").write(data)
    r = run(K, "check", f"{net.dir}/{n}")
    say("one bit flipped in the first of", records, "records; exit", r.returncode, r.stdout)
    return r.returncode != 1, "check exits with %d" % r.returncode


main(test)
