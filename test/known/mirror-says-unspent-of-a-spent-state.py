"""A mirror whose archive has just gone out of reach proves a state unspent that the network has certified.
CONTROL=1 leaves the archive in reach, and gives the mirror 3 s."""

import json
import subprocess
import time

from harness.core import BASE, CONTROL, K, certify, main, run


def test(net):
    net.up("--archive", net.archive)
    net.need(net.current, 90, "a current archive")
    address = f"127.0.0.1:{BASE + 900}"
    flags = ["--network", net.file, "--archive", net.archive, "--dir", net.top + "/copy", "--listen", address]
    net.others.append(subprocess.Popen([K, "mirror", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

    def at_mirror(state):
        r = run(K, "lookup", "--network", net.file, "--gateway", "http://" + address, "--state-id", state, "--json")
        return json.loads(r.stdout).get("outcome")

    net.need(lambda: at_mirror("00" * 32) == "unspent", 60, "the mirror to serve")
    if not CONTROL:
        net.archive_away()
    state = json.loads(run(K, "verify", "--network", net.file, "--json", certify(net, 1)).stdout)["state_id"]
    time.sleep(3 if CONTROL else 0)
    said = at_mirror(state)
    return said == "unspent", f"the mirror calls a certified state {said}"


main(test)
