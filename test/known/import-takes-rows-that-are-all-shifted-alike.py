"""Every row lacks its cell for `previous`, so the hashes after it are one column to the left. The import takes the wrong
ones with no error, and the state is spent again. Right: it refuses the list. CONTROL=1 has the cell."""

import os
from pathlib import Path

from harness.core import CONTROL, CannotRun, main


def test(net):
    sources = [net.source() for _ in range(3)]
    rows = [[net.owner, os.urandom(32), source, os.urandom(32), os.urandom(32)] for source in sources]
    rows = rows if CONTROL else [[row[0], *row[2:], b""] for row in rows]
    spent = Path(net.top, "spent.csv")
    spent.write_text(
        "owner,previous,source,payload,next\n" + "".join(",".join(c.hex() for c in r) + "\n" for r in rows)
    )
    try:
        net.init("--import", spent)
    except CannotRun as refusal:
        if CONTROL:
            raise
        return False, str(refusal)
    net.start(*net.names())
    net.need(net.ready, 90, "the network to be ready")
    rival = net.spend(sources[0])["o"]
    if rival not in ("CONFLICT", "CERTIFIED"):
        raise CannotRun(f"a rival got {rival}")
    return rival == "CERTIFIED", f"a rival of the first row's spend got {rival}"


main(test)
