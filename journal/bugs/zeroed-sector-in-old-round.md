# A zeroed sector in an old round stopped a lone replica

**Found by** the tester of the core's known bugs (a model).

**How it showed.** After a clean stop, 512 zeros in the middle of `history/rounds` made the replica say that it was on an old disk.

**Cause.** A gap with a sector of zeros counted as a torn append, however many rounds followed. Nothing on disk said where the last append began.

**Fix.** `rounds.synced` names a round that has been synced. Zeros up to there are damage, and cost their own rounds. It also shows a history that was cut short. The log had the same mistake, in ending at a zeroed header with later batches after it. [What stays in doubt](../failed-reads.md#a-cost-that-was-not-paid) is the last write before a power loss.

**Test.** `TestZerosInARoundThatWasSyncedCostNoLaterOne` and `TestAZeroedHeaderBeforeALaterBatchCostsOnlyItsEntry`, which failed before. `TestRoundsBeyondATornAppendComeBackOnceItIsFilled` had made its tear by zeroing a synced round, and now also puts the note back to where a tear leaves it.

**Cost.** One small unsynced write a round. A history from an earlier release has no note until its first start.
