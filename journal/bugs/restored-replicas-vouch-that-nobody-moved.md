# Restored replicas vouched that no certifier had moved

**Found by** the second reader of the record's quorums (a model), on real processes.

**How it showed.** In three shards, shard 0 and one replica of shard 1 missed a certifier's move. The rest of shard 1 was restored, with an approver. That seat gave the old instance its lease again, and a certified state was confirmed *unspent*. An approver from before the third shard's split needed no restored replica.

**Cause.** The seat took the word of every candidate in most shards, though a replica's roster can go back too, and its own roster may name too few shards.

**Fix.** A quorum of those candidates must also be sure, and have no later roster than the seat's. One must have [seen a round lately](given-up-replicas-certify-a-rival.md), as a replaced replica's old machine is sure too (`TestReplacedReplicasDoNotVouchThatNobodyMoved`). Otherwise the seat needs a fifth grant, or every node's answer.

**Test.** `TestRestoredReplicasDoNotVouchThatNobodyMoved` and `TestCandidatesOfBeforeASplitDoNotVouchThatNobodyMoved`. `TestOneWholeShardOfThreeDoesNotVouchThatNobodyMoved` covers the older rule at three shards.

**Cost.** Two fields in a message. A seat with only four grants nearly always needs a sure quorum for its votes to count, too.

**Not chosen.** Asking every candidate again. That falls too once those that stored the move are restored, or if the seat's roster is from before a split. It also lets one dead replica stop every shard.
