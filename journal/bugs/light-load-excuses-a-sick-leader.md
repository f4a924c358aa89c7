# A light load was taken for a surge, and excused a sick leader

**Found by** `TestASickLeaderCostsNobodyTheirSpend`, once cosigned cuts and the extra vote were merged. It had passed with each alone.

**How it showed.** A leader with a third of the link that it needed kept the lead, and refused spends.

**Cause.** Slowness is excused in a surge, which is a load well above what the shard has lately served. That measure lags a load that began
three seconds ago, so 1,000 spends a second counted as one. The leader had always had to yield before that verdict came, and the new
messages cost it one pulse.

**Fix.** A load that admission already calls too light to be why a shard is behind is no surge either, until the lead has moved
once. **Test.** The same, unchanged.

**What failed.** My first version had no such end. The lead then kept moving where every replica was as slow, which
`TestAMoveThatDidNotHelpIsNotRepeated` showed in CI. I had run only the tests whose names looked related.

**Cost.** None found: the simulated load misses no new target.
