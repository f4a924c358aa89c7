# On slow disks, accepted spends ended *unknown*

**Found by** the tester of the core's known limits, a model.

**How it showed.** Each sync of a shard's replicas took 1.6 s more. Up to two fifths of its accepted spends ended *unknown*, though
every node was up and nearly all had been certified in time.

**Cause.** Those replicas apply each round three to seven rounds late. The gateway gave the proof 750 ms from when *it* had the round.
And it asked for the proof as of its newest round, which they never had.

**Fix.** The gateway's own questions go in a pipe of their own, and ask only for the round that decided the spend. A replica answers
them however far it lags. They go to the replica that is furthest on, and the 750 ms start when one that has the round is asked.

**What failed.** Waiting until any replica had the round left 56 of 140 unknown. Asking for an older round left 5 to 40, as the question
still went to the leader, which was furthest behind, or had been put just before a follower got the round.

**Tests.** `TestAnAcceptedSpendWaitsForAShardThatHasYetToApplyItsRound` and `TestAnAcceptedSpendsProofIsFetchedFromReplicasThatLag`.

**Cost.** A field in `Lookup`. Behind a shard that is up and applies nothing, a client hears *unknown* after 30 s, not at its deadline.
