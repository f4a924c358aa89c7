# A zeroed header at a segment's end cut the log

**Found by** the tester (a model) of [the work on failed reads](../failed-reads.md). One zeroed sector in the header of a segment's last entry cost every later entry. With one on each replica, in different entries, the shard stayed down. The fourth release does the same.

**Cause.** A gap counted as damage only if a later batch followed in the same segment. At a segment's end it looked like unused space, and the next segment's entries then followed nothing.

**Fix.** If a segment's first entry is two on from the log's end, and names a predecessor of the same term, the entry between is taken as damaged. A peer's copy is written after the used part of the earlier segment. That is the rule that already bridged a gap within a segment.

**Test.** `TestAZeroedHeaderAtTheEndOfASegmentCostsOneEntry`.

**Cost.** None known. The seeded simulation got no theme for it.

That left [the other headers of a segment's last batch](zeroed-header-in-a-segments-last-batch.md).
