# `recover` could not rebuild a quiet shard's lost run from its signed spends

**Found by** a review of the archive's reader, and shown by the core's tester (both models). The manual listed it as a limit.

**How it showed.** Three spends, seconds apart, were archived as one run after an outage. That run's leaves and the shard were lost, and `recover` refused.

**Cause.** A leaf names its round, and a signed spend does not. The reader gave each rising stretch of IDs to one of the run's last rounds.

**Fix.** The certified rounds say which subtrees each round changed, and how many leaves it added if no other shard added any. The spends are fitted to that from the end, with backtracking (`archive/spends.go`). Where one round ends in the subtree in which the next begins, only the root can tell, so each division is tried (`redate.go`).

Storing the counts in the object would have been simpler, but needs a new format and does nothing for archives that exist.

A lost *last* run that was rebuilt like this used to be written back as a gap, at which new mirrors stop. It is now written back whole (`TestLostLastRunsAreWrittenAgainFromTheirSpendsAndLeaveNoGap`).

**What went wrong on the way.** My first random test had too many subtrees, and passed with the second step taken out. A denser one then failed: an archive has no roots of the idle rounds after the genesis, so round 1 was given leftovers. Rounds without roots are now first taken to have added nothing.

**Test.** `TestALostRunOfAnyShapeIsRebuiltFromItsSpends`, which I also ran with 600 seeds.

**Cost.** A subtree in doubt is hashed once for each division, up to about 512.

**Not fixed.** On a network of several shards, a round whose roots or whose parent's roots the archive lacks shows only the total of its leaves. There the old guess remains, tried both ways. A wrong one fails the roots.
