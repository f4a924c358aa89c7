# `recover` waited without a reason after an upgrade that lost a shard

**Found by** the tester of the operator's tools, a model.

**How it showed.** Three shards of the sixth release stopped for the upgrade. Shard 0 and one replica of shard 1 did not come back. No round was certified, and `recover --shard 0` said only that it waited for "the rounds in flight".

**Cause,** by reading. The sequencer's record was still on that release's seven holders, of which four were lost. The command sequences only if the shards that it recovers leave the holders no quorum, and those were three.

**Fix.** When rounds have stopped, the command names the other replicas that are down, and says to start or `move` them. The tester saw that `move` gets the rounds going.

**Not taken.** Having the operator sequence beside holders that are only silent. They may come back with a quorum, and the rule for who may sequence has been the cause of a fork before.

**Test.** `TestALookThatWaitsOnStoppedRoundsNamesTheOtherReplicasThatAreDown` fails with the old message.

**Cost.** None. The operator still has one more step in that case.
