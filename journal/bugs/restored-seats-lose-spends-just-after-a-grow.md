# Restored seats let old replicas accept spends just after a `grow`

**The wait is gone, and its cost with it.** A restored seat now rejoins through the chain, so it cannot lack the growth: see [generations](../generations.md). Theme 85 still passes, and so does `TestAShardThatGrowsBesideTwoDeadSeatsOutlastsAReplica`.

**Found by** [a second reader](../reviews/changes-since-the-sixth-release.md) (a model), who wrote the simulation's missing theme for [the fork in the same story](restored-seats-fork-just-after-a-grow.md).

**How it showed.** Two seats lie. One old replica and two honest seats are cut off as `grow` publishes its roster, and the rest certify a spend. Within 13 s the other honest seats and old replicas are restored behind the cut. They certified nothing, but elected a leader. On real processes, it called a rival of that spend *accepted* in two runs of two, and not if the restores came 20 s later. In the simulation they accepted spends at places that the other side had already certified, on 16 seeds of 16. No round could ever take those.

**Cause.** An unsure seat serves a shard once every replica has shown its log. That "every" also came from a roster that had gone back. The fork's fix had mended only the sequencer's rule.

**Fix.** A shard's fourth and later replicas [wait as moved ones do](given-up-replicas-certify-a-rival.md#fix): until six seats know them, or five have for 20 s. Only `grow` adds a replica to a shard that has a log, and only to one of three or five. A split [needed a wait of its own](restored-seats-accept-a-rival-just-after-a-split.md).

**Test.** Theme 85, and the planted bug `added-replica-counts-at-once`. With the fix, the real processes refuse the first spend, and so accept only one.

**Cost.** While two seats are silent, such a replica counts only after 20 s. So a growth that also lacks an old replica refuses spends for that long. The roster does not say which shards have grown, so one that was made with five waits too: at its first start, on an empty disk, and once after the upgrade.

**Open.** Its tester (a model) showed that this cost is larger. For those 20 s the shard needs all three of its old replicas. One was killed then, beside two other shards, and 2 and 56 accepted spends expired in two runs. The shard went on by itself after 17 s. That is kept, as the bug was worse. Old replicas could go on counting a majority of three until the new ones have waited, but that changes the log's protocol. `TestOpenAShardThatGrowsBesideTwoDeadSeatsOutlastsAReplica` is expected to fail.

**What failed.** `TestASuccessorFollowsTheRecordToOtherHolders` then looped for ever, as no seat of its rig spoke to the new replicas. They now do, and its loop is bounded.

**Wrong guess.** The theme's first draft also reported forks. Five seats had locked a rival in the old ballot, three of them unsure, and the checker discounts only one. No commit vote is asked for on such locks. The theme now leaves the sequencer outside the cut.
