# A deleted idle run was called damage

**Found by** a reader (a model) of [the check for vanished spends](checks-miss-what-no-listing-shows.md). A unit test then showed it.

**How it showed.** An operator may delete old runs. If one shard had been idle in a round that the archive has without its subtree roots, `status` and `archive check` then said that its signed spends were lost.

**Cause.** Such a round does not show which shard added its leaves, and "may have" was reported as "has".

**Fix.** The other shards' signed spends are counted. If they are all that the round added, this shard was idle. If not, some shard's spends are missing or were never archived, so it is still reported, and the message says that it may not be this one's.

**Test.** `TestADeletedIdleRunIsNoLossThoughItsRoundsLackTheirRoots`.

**Cost.** Each pass reads the other shards' spends of such rounds.
