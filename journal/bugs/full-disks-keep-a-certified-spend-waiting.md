# A shard on full disks keeps a certified spend's client waiting

**Found by** the simulation, on seed 7002402 of ca7199ee. A model traced it.

**How it shows.** A spend is accepted at 3.7 s with round 12 as its deadline, and round 5 certifies it. The shard's disks fill just before that round, and every certifier restarts at 11.8 s. The client gets *certified* only at 16.3 s, when the disks have room, which is 3.2 s after its deadline.
The known issues had called this a notice of a missed deadline that came after 1.7 s. No deadline was missed, and 1.7 s was only when the check stopped the run.

**Cause.** Nobody can make the proof. The replicas apply no round on full disks. The seats keep witnesses only in memory, so after their restart they cannot [carry the proof](dead-shard-leaves-accepted-spend-unsettled.md#what-remains).
The shard still has a leader, so the gateway [waits for it](slow-syncs-end-accepted-spends-unknown.md), up to 30 s from the request.

**Fix.** The gateway asks the seats as soon as the shard stops applying rounds, and they [write their witnesses](dead-shard-leaves-accepted-spend-unsettled.md#the-second-fix) then. That entry has the cost.

**Test.** `TestSpendsAreProvedInTimeThoughAShardsDisksAreFullAndTheSeatsRestart` plays those two faults alone, and failed before.
