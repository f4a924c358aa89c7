# A minority of each shard stopped every round

**Found by** the tester of rounds (a model).

**How it showed.** With four shards, replica 0 of each was stopped. No round came, though every shard had a majority. So it was with two of five in each of three shards.

**Cause.** Rounds needed four of seven candidates, and a shard gave only one or two.

**Fix.** They need [a majority in most of the first shards](../the-records-quorums.md). The guard against going back, the gateway and the report of risks use the same quorum.

**Test.** `TestRoundsGoOnWithoutAMinorityOfEachShard`, `TestARecordOfTheSixthReleaseIsReadFromItsHoldersAndMoves`, and theme 74.

**Cost.** With shards of three, a record goes to 9 replicas from three shards on, and to 15 from five on, where it went to 7. That was not timed. Three dead shards among the first five now stop a wider network, where it took four of the first seven.
