# A test's random key could leave a shard with nothing to lose

**Found by** CI, where `TestAShardThatAThiefWithholdsComesBackFromTheArchive` failed once with "it has a leader, so it is not lost". A reviewer (a model) found the cause, and got that message six times of six by forcing every spend into shard 0.

**Cause.** The test made eight spends with a random key. Once in 256 runs none fell in shard 1. Its new replicas then had nothing to copy and elected a leader, and `recover` rightly refused. The product was right.

**Fix.** `spendSome` chooses its sources so that one state lies in each eighth of the tree, whatever the key. Two tests that had their own copy of it now call it, and one of them so checks the payload too. `TestAShardIsRecoveredFromTheFurthestCutThatItsLeaderCanSign` needed two or three of 21 random spends in one shard, which fails up to once in 10,000 runs, and chooses them in the same way.

**Read, and left.** The other tests of the command line and end to end that have several shards either spend until a state falls in the right one, or pass wherever it falls.

**Cost.** None.
