# `take-back` got no further while a shard was down

**Found by** the tester of the voucher fixes, a model, on real processes.

**How it showed.** One shard of two was down, and a first run had ended at its quota. Each later run took back the same 318 of about 600 links that were in reach.

**Cause.** A run ends at a step that settles nothing, as it must when the network is down. The dead shard's links stay unsettled, so they gathered at the head of the list, and filled the first step.

**Fix.** Each run takes the links in a random order. Going on past such a step would cost a timeout for every step while the whole network is down.

**What remains.** With a few links in reach among thousands that are not, a run may find none of them. Each run draws again.

**Test.** `TestTakeBackGetsPastADeadShardsLinks`, which failed before.
