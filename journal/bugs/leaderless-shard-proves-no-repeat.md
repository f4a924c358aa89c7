# With no leader, a repeat or a rival got no proof

**Found by** the core's tester (a model), on real processes.

**How it showed.** Three certifiers were down, and a shard's leader restarted, so none could be elected. `keelstone spend` then said *unknown* of a spend that had been certified long before, and of its rival. A lookup still proved the state.

**Cause.** A gateway sent spends only to a leader.

**Fix.** Before it gives a spend up, it asks a follower that has the newest round, for at most 500 ms. If the state is spent, it checks the signature itself and gives the proof.

**Test.** `TestFollowersProveRepeatsAndRivalsWhileTheirShardHasNoLeader`, which failed before.

**What failed.** The first fix passed that test and not the tester's script. Real followers answered *again* until the question said that their shard was stranded.

**Cost.** One lookup for each spend that a leaderless shard is offered, while the followers have room for it.

**A survivor that is behind.** A later tester of the core (a model) killed two replicas as the third restarted, a few entries short. It would never have the newest round, so it was never asked. The gateway now asks as of the follower's own round. `TestFollowersThatAreBehindProveRepeatsAndRivals` failed before.

**Not fixed.** A new spend is then turned away as *unknown*, and not as *refused*. Only a leader can say that nothing is logged, and to elect one takes five seats. `FOURTH=leader` plays that in `four-certifiers-down-end-refusals`.
