# A lone survivor gives no *unspent* once three seats restart

**Found by** a tester (a model), on real processes.

**How it showed.** A follower misses an accepted spend, and returns after the other two replicas have died. After the deadline it says *unspent*, as promised. Three certifiers then restart one at a time, and every lookup of an unspent state is refused.

**Cause.** `lastDue` in `internal/consensus/fence/hold.go` has its greatest value from a seat's start until the shard's leader sends its dues.

**Fix.** A deadline is ten rounds after a certified round. So once a seat has caught up and knows its lock, it takes ten rounds past that for the last deadline of all that it noted before.

**Test.** `TestARestartedCertifierBoundsTheDeadlinesOfAShardWithNoLeader` failed before, as did the tester's script.

**Cost.** Three restarts within ten rounds begin the survivor's wait again, until ten rounds after the first of them. Storing the deadline with the mark would avoid that, but changes the format of the file that fences the logs. Taking it from four peers is unsafe, as the only two of them that noted it may lie.

That cost is an open bug, as the promise was ten rounds: `TestOpenARestartDoesNotPutOffADeadShardsLastDeadline`.
