# A zeroed header in a segment's last batch cut the log

**Found by** reading, by the fixer (a model) of [the header at a segment's very end](zeroed-header-at-segment-end-cuts-the-log.md).

**How it showed.** In a unit test, one zeroed sector cost that entry and every later segment, for any header in a segment's last batch but its last.

**Cause.** A gap counted as damage only if a later batch followed in the same segment.

**Fix.** After a real tear the log goes on from the gap, in a new segment. So a next segment that starts beyond the gap shows that the batch was whole, and the gap is bridged as any other.

**Tests.** `TestAZeroedHeaderInAnyBatchButTheLastCostsOneEntry` fails without it. `TestATornBatchStaysCutOnceTheLogHasGoneOn` guards the other side. The simulation got no theme for it.

**Cost.** None known.

**What stayed open,** until [the last batches got a copy](../last-batch.md). The log still ended at a zeroed header in its very last batch, which [one sync cannot tell from a tear](../failed-reads.md#a-cost-that-was-not-paid). A second sync was not tried for the log; for votes it [missed a target](damaged-last-vote-goes-back.md). [A term's first entry](zeroed-first-header-of-a-term-cuts-the-log.md) was fixed later. The leader sends the rest again, so spends are lost only if every replica's log is cut so.
