# `rotate` shut out every copy of a shard

**Found by** the tester of the operator's tools (a model).

**How it showed.** The operator's folder was restored from a backup made before a split, and rotated. No thief, fault or `--force` was involved. All three of the new shard's replicas counted as strangers, and all were shut out while their successors were still copying. A second run exited with 0.

**Cause.** Three guesses in one rule. The wait for a successor ran out after 15 s unless a stranger said, *under the old key*, that it was ready, and these had been given the new one. "There is more than one stranger" stood for "another has a copy". And the last stranger could go once any replica was ready, itself included.

**Fix.** A stranger goes as a moved replica does: when a majority is ready without it. Its answer counts under either key, and the one that would be missed least goes first (`spare.go`).

The first form of this fix kept one timer, which [the next tester broke](rotate-evicts-briefly-silent-holders.md). A thief can list replicas that nobody runs, until no election is possible, and only evicting those ends that. So a stranger that has been *silent* for 15 s went too, but only while too few replicas run for a majority, only if there is a running replica or an old folder to copy from, and never as the last. If all of a shard's strangers are silent and later return, the one that was kept may not be the furthest on.

**A wrong guess of mine.** An hour earlier I had mended two lines of the same function for [another bug](move-unchecked-after-a-full-stop.md), reasoned about the timer, and kept it, on the ground that a thief's copy is lost anyway. I had not seen that the "stranger" can be the operator's own shard.

**Test.** `TestAStrangerGoesOnlyIfItsShardCanDoWithoutIt`: five of its cases fail under the old rule.

**Cost.** A running stranger now stays until a majority is ready without it. If one of the operator's own replicas is dead, that takes a `move` of the dead one, or `--force`.
