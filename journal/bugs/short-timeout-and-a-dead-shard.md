# With a short `--certify-timeout`, one dead shard stopped every round

**Found by** the committee's tester (a model).

**How it showed.** At 250 ms or less, with a shard dead, no ballot after the first ever certified a round.

**Cause.** A ballot's first round waits 500 ms for a missing shard, and the attempt's timeout ran during that wait.

**Fix.** The wait cannot fail the attempt, and the votes get the timeout, up to 500 ms of it, after the wait. I first mended only the timer on the wait; the test showed a second one, on the votes, that counts from the same moment.

**Test.** `TestAShortTimeoutLeavesRoomToWaitForADeadShard` failed before. **Cost.** A round that is sealed just before its timeout gets up to 500 ms more.
