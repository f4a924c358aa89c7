# A passing read error on an old log header stopped the shard

**Found by** the tester (a model) of [the work on failed reads](../failed-reads.md). With no archive, the header of a term's first entry failed to read for 8 s at a start, on every replica. The shard stayed down until they were restarted by hand. The fourth release does the same.

**Cause.** Each log ended before that header, and was started again after its tree's cut. The header was still tried each second, but the replica stopped for it only if it lay after the log's end, which was now the cut. So the entries after the cut stayed on disk, unused.

**Fix.** The replica also stops if the header is at or before the base of a log that is still empty. Its next start has the entries.

**Test.** `TestALogThatWasRestartedPastAnUnreadableHeaderComesBack`.

**Cost.** One stop, which is needless if nothing followed the cut and no leader has written since.

**Left.** If the block never reads again and no leader sends the rest, it still takes a second start by hand. Stopping at once would cure that, but would also stop a replica whose peers are well, for one bad sector. A replica with no leader has since been made to stop by itself: see `TestALoneReplicaGoesOnWithoutAnUnreadableEntryOnlyIfItIsArchived`.
