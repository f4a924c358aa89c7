# Floods and slow splits get sound spends refused

**Open. Found by** a model that compared the promises with the [simulated load's figures](../rules-under-load.md) and the benchmarks.

**How it shows.** The manual says that neither bad input nor a slow committee refuses anything. But 150,000 old lookups a second at a shard on one core left 43% of its spends certified. On seeds 1 to 5 of ca7199ee, a flood of forgeries leaves 30 to 50% uncertified, and a split under a committee that takes 3 s leaves 2 to 3%.

**Cause, fix and cost.** The history shows no attempt at these three. The [refusals near the peak](failing-committee-near-peak-overloads-the-shard.md) have their own entry.

**Tests.** The load scenarios `lookup-flood`, `forgeries` and `slower-split` ask for the promise, and are expected to fail.

**Since then** `slower-split` is fixed, as a split now counts as [an outage](../catching-up.md). That entry also says why `lookup-flood` stays.
