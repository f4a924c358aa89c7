# A peer's leaves were merged unchecked at a round with no subtree roots

**Found by** the fixer (a model) of [the general case](bug-wrong-leaves-are-merged-before-the-check.md), who left it, and shown by a reviewer's test.

**How it showed.** A forged leaf went into a follower's sound subtree.

**Cause.** With no root to compare, the check passed. The fear was that to wait for roots could stop every replica at once: one lacks the tree at
that round, and its peer the entries after it.

**Fix.** Such a copy is refused, and the replica copies a round that has roots. The fear no longer holds, by reading: a replica that is loading now
[stands for election](../docs/log.md#elections) to pass its entries on, so the peer gets to such a round. A shard that is not born yet no longer skips to a round without roots.

**Test.** `TestWrongLeavesOfAThinRoundAreNotMergedThoughTheShardHasMovedSince` fails without it.

**Cost.** A replica whose peers are all still going through such rounds waits until one is past them.

**Not changed.** Leaves that a split has taken are another shard's to check. The old shard keeps them, and an unborn shard inherits them, unchecked while their round has no roots.
