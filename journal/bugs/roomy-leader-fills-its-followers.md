# A leader with more disk filled its followers, and the rounds stopped

**Found by** the tester, a model, of the system's limits.

**How it showed.** Two replicas of three had small disks, as they do once an operator has grown the third. Under plain load the shard never said *full*. The two filled to the last byte, no round was certified, and `move` refused.

**Cause.** The leader refused spends by its own room alone. A follower's shortage only made it a worse candidate, so the lead went to the one replica with room, which spent the others' reserves. Memory had the same flaw: with 8M leaves, 5,000 spends a second and a cap of 104 MiB on the two followers only, both were killed within 30 s.

**Fix.** Each follower's `Health` carries its shortage: none, strained, or out of room. The leader goes by the worse of its own and that of the roomiest majority that reports (`shard/room.go`). Out of room is *full*. Strained is *overloaded*, so the spends in flight drain, and the follower finds out whether its shortage lasts. In the same run with unequal caps, the shard then said *full* and no replica died. Each was run once, on real processes.

**Options.** These were reasoned about, and not measured.

- Refuse once any replica is full. One bad disk would stop a shard that has a sound majority.
- Refuse only once most replicas say that they are full. With one dead and one full, the leader would still fill the one that it needs. So a follower that has been silent for a second counts for nothing.

**Cost.** A shard with one replica down and another under 256 MiB now refuses spends, where it used to serve until that disk filled and the rounds stopped. A full follower that is not needed still fills up, and waits for room. `Health` has one more field. Nothing stored changes.

**Tests.** `TestAShardIsFullUnlessAMajorityHasRoom` and `TestALeaderTakesNoMoreWhileItsFollowersAreShortOfMemory`.
