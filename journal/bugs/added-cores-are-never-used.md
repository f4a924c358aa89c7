# A node never used cores that were added while it ran

**Found by** a tester (a model), on real processes.

**How it showed.** Nodes started on one core, and were then given four. They stayed at one thread under 8,000 spends a second.

**Cause.** `UseThreads` kept the first `GOMAXPROCS` as its ceiling, and setting that turns off the runtime's own updates.

**Fix.** A node that needs more than one thread has the runtime count its cores again every 3 s. A checker's workers follow that count.

**Test.** `TestABusyNodeUsesCoresThatItIsGivenWhileItRuns` replaces the script.

**Cost.** A busy node that runs fewer threads than it has cores stops the world twice for each count. That was not measured. A gateway keeps the number of dispatchers and datagram readers that it started with.
