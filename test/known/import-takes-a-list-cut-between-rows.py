"""A plain list that is cut between two rows is imported with no error, and a state that it lost is spent again.
CONTROL=1 imports the whole list."""

import os
from pathlib import Path

from harness.core import CONTROL, CannotRun, main


def test(net):
    sources = [net.source() for _ in range(3)]
    rows = [f"{net.owner.hex()},{s.hex()},{os.urandom(32).hex()}\n" for s in sources]
    spent = Path(net.top, "spent.csv")
    spent.write_text("owner,source,payload\n" + "".join(rows if CONTROL else rows[:-1]))
    net.up("--import", spent)
    kept, last = (net.spend(s)["o"] for s in (sources[0], sources[-1]))
    if kept != "CONFLICT" or last not in ("CONFLICT", "CERTIFIED"):
        raise CannotRun(f"rivals of the first and last rows got {kept} and {last}")
    return last == "CERTIFIED", f"a rival of the last row's spend got {last}"


main(test)
