# A replica that is behind hides a dead shard's proofs

**Found by** a tester (a model), on real processes.

**How it showed.** A follower is down while spends are accepted. The other two replicas die, and it returns. Every lookup of those states is refused, and so is a retry after the deadline. With the whole shard dead, each gets its proof.

**Cause.** `attendLookup` has the seats carry a proof only if the shard's pipe is closed. `followReaders` opens it for any replica that sends a status, even one that can answer nothing.

**Fix.** The seats are asked whenever the shard has no leader and no replica has the round that is needed. A replica that is up is asked meanwhile. A gateway also says pending of its own accepted spend, whichever replica made the proof.

**Test.** `TestAReplicaThatIsBehindHidesNoCarriedProof` failed before.

**Cost.** In an election, the seats may be asked for a proof that a replica then gives too.
