# A peer's leaves were merged unchecked at a round with no subtree roots

**Found by** the fixer (a model) of [the general case](wrong-leaves-are-merged-before-the-check.md), who left it, and shown by a reviewer's test.

**How it showed.** A forged leaf went into a follower's sound subtree.

**Cause.** With no root to compare, the check passed. The fear was that to wait for roots could stop every replica at once: one lacks the tree at
that round, and its peer the entries after it.

**Fix.** Such a copy is refused, and the replica copies a round that has roots. The fear no longer holds, by reading: a replica that is loading now
[stands for election](../../docs/design/log.md#elections) to pass its entries on, so the peer gets to such a round. A shard that is not born yet no longer skips to a round without roots.

**Test.** `TestWrongLeavesOfAThinRoundAreNotMergedThoughTheShardHasMovedSince` fails without it.

**Cost.** A replica whose peers are all still going through such rounds waits until one is past them.

## Leaves that a split took

The old shard keeps them as of the split's round, until most new replicas have them. If that takes a day and a half of busy rounds, the round has lost its roots.

**Cause.** A copy into a subtree that the replica held was checked against the newest round, if the new shard had not moved since. A copy into an empty one, as after a restore from a backup, was not checked at all.

**Fix.** Both now take their roots from `Ledger.RootsOf`. That covers a new shard that has been down since its birth.

**Test.** `TestAWrongCopyOfACededRangeIsFetchedAgainThoughItsSplitIsThin` fails without it. A first version rebuilt the replica on an empty disk, and passed: it then holds every subtree at round 0.

**Still open.** If the new shard has moved, and most of its replicas have never reported the range on disk, no stored round has the roots. `TestOpenAWrongCopyOfACededRangeIsFetchedAgainThoughNoRoundHasItsRoots`
shows a forged leaf kept. It replaces a test that wrote to a dropped subtree directly, and so passed by the check that a real copy gets.

**A failed attempt** refused such a copy. A rebuilt replica of the old shard then never loaded, even from honest peers: `TestACededRangeIsStillCopiedIfNoRoundHasItsRoots`. To load without the range would lose
what may be its last copies, as the old replicas are rebuilt in turn. A whole fix must store the split's roots until the range is released, and send them to a rebuilt replica. That changes a format and the protocol.

A shard that is not born yet also takes the leaves of such rounds on trust, until the next round with roots checks them. The old shard still owns them, so nothing is lost.

**Closed.** [A split's roots are kept for ever](../roots-of-a-split.md), and both unchecked branches are gone.
