# `recover --shard all` refused for good after a split that the archive lacked

**Found by** the archive's tester (a model).

**How it showed.** A shard was split during an outage of the archive, and both halves were lost. "47 subtrees cannot be rebuilt", though one shard at a time came back.

**Cause.** Each shard was checked with only its own last rounds. The new shard's leaves from before the split were in its parent's, and nothing was written until all had passed.

**Fix.** All shards' last rounds are [staged on one archive](stray-spends-object-hangs-recovery.md), parents first. `all` also took its list of shards from a survey that may have had only the genesis, and recovered the rest afterwards, with no backups. It now takes the list from the round that five certifiers show.

**Test.** `TestAShardsLeavesFromBeforeItsBirthComeFromItsParentsTail`, with honest seats and with two liars.

**Cost.** None.
