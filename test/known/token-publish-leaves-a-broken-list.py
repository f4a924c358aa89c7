"""`token publish` succeeds, but a joined gateway whose tokens.json is damaged keeps it, and takes no spends.

Promise: the command gives every gateway the operator's list (keelstone help token publish). Failing passes too.
Cause: an unchanged list gets no new edition, and a machine rewrites the file only for one, or if it is missing.
CONTROL=1 changes the operator's list first.
"""

import os
from pathlib import Path

from harness.core import CONTROL, wait
from harness.joined import THREE_GATEWAYS, main


def test(net):
    net.deploy(roles=THREE_GATEWAYS)
    os.truncate(net.homes("gateway-0")[0].dir + "/gateway-0/tokens.json", 20)
    wait(lambda: net.spend()["o"] != "CERTIFIED", 10)
    if CONTROL:
        tokens = Path(net.dir, "operator/tokens.json")
        tokens.write_text(tokens.read_text().replace("100000", "90000", 1))
    code, _ = net.op("token", "publish")
    serves = wait(lambda: net.spend()["o"] == "CERTIFIED", 15, 1)
    return code == 0 and not serves, f"the command exited with {code}, and the gateway answers {net.spend()['o']}"


main(test)
