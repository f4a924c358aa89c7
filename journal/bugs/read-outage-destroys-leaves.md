# Three seconds of failed reads made every replica delete its leaves

**Found by** the tester of a shard's core (a model).

**How it showed.** Three replicas shared a device, which failed every read for 3 s. None stopped. Each dropped all 256 subtrees and wrote the genesis over them, and `check` then called it intact.

**Cause.** The guard took a readable last block as proof that the disk worked. But that block is reserved and unwritten, and ext4 makes up its zeros. So every page counted as damaged, and the first repair committed a manifest without any of them. The model disk had no unwritten space that read during an outage.

**Fix.** Zeros no longer count, so the node stops. A better probe is only the lesser half: a subtree that fails to read is [set aside and kept](../failed-reads.md), so a wrong guess deletes nothing.

**Test.** `TestReservedSpaceDoesNotMakeAnOutageLookLikeABadSector` and `TestFailedReadsOfAnyFileLoseNothing`, which failed before. `TestPagesThatFailToReadOutliveCommits` and `TestOnlyAFillThatPassesTheCheckReplacesWhatIsSetAside` cover the new calls.

**Cost.** Room for two copies of a subtree while it is replaced.
