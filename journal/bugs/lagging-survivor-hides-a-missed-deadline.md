# One lagging replica kept a missed deadline from the client

**Found by** the tester of [the fix for slow disks](slow-syncs-end-accepted-spends-unknown.md), a model. That fix caused it.

**How it showed.** A shard lost its leader and one follower just after accepting a spend. The third replica was up, but lacked some entries.
The client heard a plain *unknown* after 30 s, and nothing at its deadline.

**Cause.** The gateway waited for any replica that was up to apply the deadline round, which this one never could. When it gave up, it left out the cut.

**Fix.** It waits only while the shard has a leader, or some replica has applied a round in the last 4 s. However the wait ends, the answer has
what the newest cut shows. On real processes the notice then came after 11.3 s, and all 87 accepted spends on slow disks still got proofs.

**Test.** `TestAReplicaThatIsStuckDoesNotKeepAMissedDeadlineFromTheClient`.

**Cost.** A shard that is so slow that it has no leader and applies nothing for 4 s is no longer waited for.
