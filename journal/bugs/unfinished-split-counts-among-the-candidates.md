# An unfinished split counted among the candidates

**Found by** a model, by reading. Only its parts have been played, in unit tests.

**How it would show.** Shard 0 is cut off, and misses the roster that splits two shards into three. Shard 1 and the new replicas then let a moved certifier in. A seat that is restored from before the split asks only shard 0, hears of no move, and [revives the old instance](restored-approver-revives-a-moved-certifier.md).

**Cause.** `CandidateQuorum` counts the roster's shards. [The record](record-moves-to-an-unstarted-shard.md) counts those of the certified cut, which a new certifier does not have.

**Fix.** A replica says nothing of moves until it has a round in which its shard exists. Any quorum of the others includes a quorum from before the split.

**Test.** `TestAReplicaAnswersAboutMovesOnlyOnceItsSplitIsCertified` failed before.

**Cost.** While a split to three or five shards is unfinished, the new shard always counts as down for this.

## Still open

For that long, a quorum start can need one more shard than rounds do. With two shards, it waits while shard 1 is down. A moved or wiped certifier did too, until [it stopped asking the candidates](../generations.md). The candidates would have to send their cut, and show that it is the newest. That was not tried.
