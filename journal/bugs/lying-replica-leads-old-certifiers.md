# One lying replica could lead old certifiers past a silent holder

**Found by** the model that wrote [the wait at a cold start](disk-snapshot-certifies-a-state-twice.md), by reading. It was not shown on real processes.

**How it showed.** In a unit test, a certifier on a snapshot voted for a rival round while an honest replica of shard 0 still waited for the holder.

**Cause.** A certifier on its own data does not wait for replicas, and left that to shard 0. It then voted for whichever of those asked.

**Fix.** It votes for no replica until it has heard them all, or most of shard 0 says that it has come through its own wait. No honest round could be certified sooner. Having certifiers wait for every replica would also have done it, but then one dead replica would need the word of five operators.

The ballots of `recover` still get votes, so that a lost shard 0 can be restarted. That command must ask the other replicas itself.

**Test.** `TestOneReplicaCannotLeadOldCertifiersPastASilentHolder`.

**Cost.** Up to 100 ms at a cold start. A lying majority of shard 0 is still believed.
