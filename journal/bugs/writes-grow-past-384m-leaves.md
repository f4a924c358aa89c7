# Writes for each spend grow past 384M leaves a shard

**Open. Found by** a model that listed the known bugs. [The manual](../../docs/design/storage.md) had admitted it.

**How it shows.** Scaled down 1,536 times, an insert writes 773 bytes at that size, and 1,525 at four times it.

**Cause.** The memtable stops growing with the tree there, so writes grow with the square root of the size.

**Fix and cost.** Unreleased work (853c29ef) has a cure, which was not taken: it changes 32 files and the leaf store's format. [The manual](../../docs/reference/scaling.md) says to split a shard before then.

**Test.** `TestOpenWritesStayLevelOnceTheMemtableStopsGrowing` (aac17cea) is expected to fail.
