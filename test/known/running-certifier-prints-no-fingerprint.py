"""The manual has a certifier's operator print the network's fingerprint with `check`, which refuses a running node.

Promise: step 2 of docs/tasks/run-a-certifier.md. It passes if that page no longer asks for this.
Cause: a joined machine's service starts the certifier as soon as it has written its folder.
CONTROL=1 stops the certifier first.
"""

from pathlib import Path

from harness.core import CONTROL, K, must, run
from harness.joined import main


def test(net):
    page = Path("docs/tasks/run-a-certifier.md").read_text()
    if "sudo keelstone check /var/lib/keelstone/certifier-3" not in page or "machine stop" in page:
        return False, "the page does not say to check a running certifier"
    net.deploy()
    m = net.homes("certifier-3")[0]
    if CONTROL:
        must(K, "machine", "stop", "certifier-3", "--dir", m.dir)
    r = run(K, "check", m.dir + "/certifier-3")
    printed = "fingerprint" in r.stdout + r.stderr
    return not printed, f"check exits with {r.returncode}, and prints {'the' if printed else 'no'} fingerprint"


main(test)
