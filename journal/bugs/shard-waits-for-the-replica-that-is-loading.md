# A shard waited for the replica that was loading

**Found by** the author of [the log](../log.md), who left it, and shown by the core's tester (both models).

**How it showed.** One follower was loading its tree, the other had missed a round's entries, and the leader died. With two replicas of three up, the shard took no spend for about 30 s, until the load ended.

**Cause.** Only a leader sends entries. The loading replica could not stand, and the ready one could not lead without its entries.

**Fix.** A replica that lacks only its tree stands in. It stands for election once the shard has had no leader for 2 s, and a peer is waiting for entries that it has. It is still not fit, so it yields as soon as that peer is. It must hold the certified cut like any candidate, and its claim needs the same five grants.

**Tests.** `TestAReplicaThatIsLoadingPassesItsLongerLogOn`, and a theme of the simulation, in which 14 of 40 seeds elected a replica that was loading.

**Wrong guesses.** That the ready peer would ask for votes. One that is short of a *certified* cut makes no claim, and only asks who holds that cut, so both count. And that a replica on an empty disk loads slowly in the simulation: it takes milliseconds, and the theme's first form reached the new code in one seed of 24.

**Cost.** Two elections instead of one, after 2 s. A stand-in whose peer dies keeps the lead, serving nothing, until some replica is ready. Standing with no such peer was not built: every start after a full stop would then elect a replica that is loading.
