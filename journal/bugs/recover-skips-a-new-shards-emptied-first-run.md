# `recover` did not ask the seats for a new shard's emptied first run

**Found by** a tester of the last fixes, a model.

**How it showed.** A store kept the first run of a shard that a split had made, and its spends, as empty objects. The shard lost every disk. `recover` refused, though the seats had the spends.

**Cause.** A run with no header and none before it was mended only if it began at round 1. A child's chain begins after its birth.

**Fix.** The earliest such run must begin right after the shard's birth, which is round 0 for a founding shard. That also covers several emptied runs at a chain's start.

**Test.** `TestANewShardsEmptiedFirstRunsAreWrittenAgainFromTheSeats` failed before. It calls the mending alone: a first version ran the whole preparation, and failed in its own set-up, before any damage, for a reason that was not found. The tester's script recovers such a shard on real processes.

**Cost.** In that case, a binary search of the rounds for the birth.
