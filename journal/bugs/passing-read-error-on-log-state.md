# After a passing read error, replicas ran on with empty logs

**Found by** the tester of the core's known bugs (a model).

**How it showed.** Half of each `data/log/state` could not be read for 10 s at a start. The shard then reported that it had lost every copy of an entry, which points to `recover`.

**Cause.** The same as [for the manifest](passing-read-error-on-manifest.md), and the log reset the cell with no message. No record linked to a base of zero.

**Fix.** The node stops. Real damage to the state is logged, and costs the log only if both slots are gone.

**Test.** `TestNoFailedReadsResetACellOrLoseAFile` and `TestFailedReadsOfAnyFileLoseNothing`, which failed before.

**Cost.** As for the manifest.
