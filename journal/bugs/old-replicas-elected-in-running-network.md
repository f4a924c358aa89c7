# Replicas on old disks won an election in a running network

**Found by** the committee's tester (a model).

**How it showed.** The certifiers and two of shard 1's replicas went back to copies. Once rounds ran again the two started, one was elected, and the shard never served again, even with its intact replica.

**Cause.** The certifiers' marks had gone back too, so only a certified cut could show what those logs lacked. A replica compared its log with one only if it was handed a round after a full stop. In a running network it starts before that.

**Fix.** A replica stands only once five certifiers have told it their newest round, and while its log reaches the cut of the newest round that it has verified, from whatever source.

**Test.** `TestReplicasOnOldDisksStandForNoElection`.

**Cost.** A replica's first election may come one tick, 250 ms, later. Spends that were accepted and not yet certified are still protected only by the marks.
