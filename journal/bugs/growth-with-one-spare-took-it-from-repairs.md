# A growth with one spare took it from repairs

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** `grow --replicas 5` with one spare waited for ever. A replica then died, and was not repaired in 70 s, though the spare's idle learner had all its data.

**Cause.** The command looked for a spare only for the first new place. Learners join by pairs, and no repair may use a machine that has a learner of the shard.

**Fix.** The command chooses a spare for each place in turn, by the seats' own rule, and refuses if they run out.

**Cost.** A growth can no longer be asked for before its last machine has joined.

**Test.** `TestAGrowthNeedsASpareForEachNewReplica`, for five replicas and for seven. It failed before.
