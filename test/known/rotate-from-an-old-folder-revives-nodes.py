"""A gateway is removed, and its retired folder deleted. `operator rotate` is then run from an older operator's folder.

Right: the gateway stays out of the roster. CONTROL=1 keeps the operator's folder.
"""

import glob
import shutil

from harness.core import CONTROL, CannotRun, K, main, must


def test(net):
    net.up("--gateways", 2, "--archive", "none")
    must(K, "backup", net.dir + "/operator", "--with-keys", "--out", net.top + "/op")
    must(K, "gateway", "remove", "--dir", net.dir, "--node", "gateway-1")
    for folder in glob.glob(net.dir + "/**/gateway-1*", recursive=True):
        shutil.rmtree(folder)
    if not CONTROL:
        shutil.rmtree(net.dir + "/operator")
        must(K, "restore", net.dir + "/operator", "--from", net.top + "/op")
    if net.op("operator", "rotate", "--force")[0] != 0:
        raise CannotRun("the rotation failed")
    listed = "gateway-1" in net.nodes()
    return listed, f"the removed gateway is {'back' if listed else 'still out'}"


main(test)
