# An interrupted `recover`, run again, shut out a shard that had long been serving

**Found by** the core's tester (a model).

**How it showed.** `recover` was killed just after it had stored its roster. The shard came back and served for 15 s. The same command then published the stored roster at once, and about 20 accepted spends were gone.

**Cause.** Every command first publishes whatever change is pending. That is right for a change that stays true, and a recovery does not. `gateway add` and `operator rotate` would have published it too.

**Fix.** A recovery whose roster the operator has not adopted was never shown to any node, and every command now drops it. Only `recover` adopts one, just after [the shard has been suspended](shard-that-returns-during-recover-loses-spends.md).

**Test.** `TestAShardThatComesBackAfterARecoveryWasKilledIsLeftAlone` kills it before and after the suspension, with and without another command in between.

**Cost.** A command that was killed before it published reads all the leaves again.
