# A replica was unready in a planned change of leader

**Found by** the simulation, whose last check can poll at that moment.

**How it showed.** Each replica of the shard failed `/readyz` and `status --require` for some tens of milliseconds, though all were sound.

**Cause.** Ready needed `Log.CaughtUp`: a known leader, and a mark of the present term. Neither exists from the successor's claim until its first mark.

**Fix.** A replica that had caught up with a live leader when it learned of a later term stays ready for up to a second. One that has lost its leader is unready at once, as before. Elections and `HasData` keep the strict test.

**Tests.** `TestReplicasStayReadyThroughAPlannedChangeOfLeader` looks after every event. `TestAReplicaIsNotReadyOnceAChangeOfLeaderHasFailed` holds the second.

**Cost.** A change that fails shows up to a second later.
