# A `move` during a split froze half of a shard's IDs

**Found by** the tester of the operator's changes (a model).

**How it showed.** Two of a split's three new replicas were moved, or lost their disks, before the split had ended. The split went on, and the new shard could never elect a leader. No fault was needed.

**Cause.** A shard that was not born yet held an election as soon as one replica had loaded. A leader's first entry is empty, but it is marked like any other, and no replica may lead without every marked entry. `move` was right that such a shard has no data, and wrong that it had nothing to lose.

**Fix.** No replica stands for election until it has applied the round that gives birth to its shard. Until then it is ready without a log.

**Not chosen.** Letting a replica that believes its shard unborn ignore the marks. One on an old disk believes that too.

**Tests.** `TestASplitSurvivesLosingMostNewDisksBeforeItEnds` hung before. The tester's script waited for the early election as a step, so it could not run any more. Its replacement waits six seconds for one and goes on either way: it shows the bug on the old program, and passes on the new, with moves and with wiped disks.

**Cost.** The new shard's first election now falls after the split, while gateways hold its spends. So its preferred replica gets no head start, which was two seconds. `TestANewShardLeadsAtOnceThoughItsPreferredReplicaIsDown` holds the gap under half a second.
