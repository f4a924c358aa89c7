# Restored seats let a parent accept a rival just after a `split`

**The wait is gone.** A restored seat now rejoins through the chain, so it cannot lack the split: see [generations](../generations.md), and `TestASplitThatOnlyFiveSeatsKnowOfIsQuickAndOutlastsThreeRestores`.

**Found by** the tester (a model) of [the same fix for `grow`](restored-seats-lose-spends-just-after-a-grow.md), on real processes, in three runs of three.

**How it showed.** Two seats lie. One replica and two honest seats are cut off as `split` publishes its roster. The rest certify the split, and a spend in the new shard's range. Within five rounds the other three seats and the parent's other two replicas are restored behind the cut. They elected a leader with no split in its log, which called a rival of that spend *accepted*. Nothing was certified twice.

**Cause.** An unsure seat serves a shard once every replica in its roster has shown its log. The only nodes that still knew better were the new shard's, which that roster does not name. Moved and added replicas wait until such a seat would no longer trust its side. A split's did not.

**Fix.** A new shard's replica tells its parent that it keeps up only once six seats know of it, or five have for 20 s. So the split is logged only then.

**Test.** `TestASplitThatOnlyFiveSeatsKnowOfWaitsAndRefusesNothing`, which failed before.

**Cost.** While two seats are silent, a split takes at least 20 s. The parent serves the range meanwhile.

**Wrong guess.** This wait was twice rejected because it would refuse the range for 20 s. That is so only if it comes after the split is logged.
