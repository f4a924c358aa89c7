# Each start of a replica took up to 64 MiB of disk

**Found by** the core's second tester (a model).

**How it showed.** With the archive away, 26 restarts filled a disk of 1.25 GiB, and a shard with next to no data refused spends.

**Cause.** A start never appends to an old segment, and takes the last run's spare. The next spare was twice the size of that one, so sizes doubled with each start, however little was written.

**Fix.** They double only once a segment has been filled.

**Test.** `TestEachStartSetsLittleAside`.

**Cost.** A start still takes 2 MiB until the log is trimmed.
