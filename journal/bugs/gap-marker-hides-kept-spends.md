# A gap marker hid from `recover` the spends that every seat kept

**Found by** the core's second tester (a model).

**How it showed.** During an outage of the archive, all three replicas got new disks in turn. They then marked a gap, and the shard was lost before its new bases were written. `recover` refused, and succeeded once the marker was deleted by hand.

**Cause.** It asked the seats only for rounds after the end of the shard's chain, and a marker counts as part of the chain.

**Fix.** It first fills each gap that some base is not past, from the gap's end, for as long as three seats agree. Those writes are staged and rehearsed with the rest.

**Test.** `TestAGapThatNoBaseIsPastIsFilledFromTheSeats`.

**Cost.** With such a gap, it reads the gap's rounds once more. A round that fewer than three seats still have is not filled.
