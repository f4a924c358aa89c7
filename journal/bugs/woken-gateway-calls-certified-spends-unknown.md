# A gateway that woke from a stall called certified spends *unknown*

**Found by** the core's tester (a model), on real processes.

**How it showed.** A gateway alone was stopped for 8 s. In two runs of three, all 20 calls that waited there got *unknown* as it woke, though their spends were certified and every node was up.

**Cause.** A gateway that hears no seat and no replica ends its accepted spends, so that their clients try another. On waking it judged that before it had read its sockets.

**Fix.** A dispatcher whose sweep is over a second late waits a second before it acts on such silence.

**Test.** `TestAGatewayThatWakesFromAStallListensBeforeItGivesUp`, which failed before.

**Cost.** A gateway that wakes and is truly cut off keeps its clients a second longer.
