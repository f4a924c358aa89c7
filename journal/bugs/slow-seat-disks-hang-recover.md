# With three slow certifiers, `recover` never restarted shard 0

**Found by** the second tester of the operator's tools (a model).

**How it showed.** Three certifiers' syncs took 0.7 s. The network went on, but `recover` shut the old replicas out and then waited for ever.

**Cause, fix and test.** Each call to those seats lasted as long as a sync, so repeated questions crowded out the ballots, [as over a long link](distant-operator-never-restarts-shard-0.md).

**Cost.** None.
