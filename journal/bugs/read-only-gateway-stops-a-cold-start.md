# A gateway with a read-only disk held up a cold start

**Found by** the tester of cold starts (a model). [The wait](disk-snapshot-certifies-a-state-twice.md) had caused it.

**How it showed.** With one gateway's `data/` mounted read-only, rounds stayed paused after a clean stop, and the gateway was said to be unable to read its round.

**Cause.** Every file is opened for writing, and synced before it is trusted. Either fails on such a disk.

**Fix.** A gateway or checker reads its round through a file system that opens only to read, and syncs nothing. An unsynced round is a certified one all the same.

**Tests.** `TestAGatewayReadsItsRoundFromAReadOnlyDisk`, and `TestAReadOnlyDiskIsReadWithoutWriting` for the file system.

**Cost.** None. Such a gateway shows the last round that it could store.
