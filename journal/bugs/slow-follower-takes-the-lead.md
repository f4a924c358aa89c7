# A follower as slow as its leader took the lead, and cost more spends

**Found by** the simulated load's `very-slow-disks`, which missed its target on about one seed in fifty. Cosigned marks added messages,
which drew the seeds anew, and the miss came up on the one that CI runs.

**How it showed.** With every sync of a shard at 1.5 s, both followers challenged the leader at once. The shard had no leader for 7 s,
and 1.39% of spends were lost against a limit of 1%.

**Cause.** A follower takes the lead unasked once a spend has used seven of its ten rounds. That is for a leader too sick to yield. The rule
never asked whether the follower could do better, and with such disks an election alone outlasts the three rounds that are left.

**Fix.** A follower whose own delay is a second or more waits until the spend is four rounds overdue.

**Test.** `TestASlowFollowerTakesOverOnlyFromALeaderThatHasStopped`, and the scenario.

**Cost.** If the leader is stuck and both followers are that slow, the lead moves seven rounds later.
