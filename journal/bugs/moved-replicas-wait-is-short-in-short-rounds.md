# In short rounds, a moved replica's wait could end too soon

**Found by** reasoning, and confirmed by [a second reader](../reviews/changes-since-the-sixth-release.md) (a model). No fork was played.

**How it showed.** In rounds of 250 ms, a moved replica began to hold though its fifth seat had been silent since the old replicas' last round was still recent. That seat could have been restored in that second, and have voted among them.

**Cause.** A seat counts as present for 3 s after it has spoken. [The two rules](given-up-replicas-certify-a-rival.md#fix) are a fifth of the silence apart, which is under 3 s in rounds under 750 ms.

**Fix.** The wait lasts at least 4 s longer than a round is recent.

**Test.** `TestAMovedHolderHearsItsFifthSeatOnceNoOldRoundIsRecent`, which failed before.

**Cost.** In rounds under a second the wait is up to 2 s longer: 12 s at the least, where it was 10.
