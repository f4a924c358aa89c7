# A replica copied the tree again and again if its peers had under 2 GiB free

**Found by** the tester, a model, of the system's limits, from reading the code. A simulated network then showed it. It was not tried on real processes.

**How it showed.** A wiped replica copied the tree while spends went on. The log after that copy was gone by then, so it copied again.

**Cause.** With under 2 GiB free, the log kept nothing for any peer. That was meant for the 1 GiB that is kept in case a peer lags, but it covered one that was copying too.

**Fix.** The log is kept for a copy at any size of disk, in a third of what lies beyond the reserve of 256 MiB. So it never makes the shard full. A lower threshold would only have moved the bug.

**Cost.** A copy can still start again, if the log outgrows that share meanwhile.

**Test.** `TestAReplicaCopiesOnceFromPeersWithLittleDisk`.
