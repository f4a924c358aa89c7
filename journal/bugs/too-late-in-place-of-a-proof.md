# *Too late* came in place of a proof

**Found by** the tester who [recorded clients across sites](../reviews/clients-across-sites.md#what-was-found), a model. Each case showed once.

**How it showed.** A shard that had just woken from a freeze refused a spend as *too late*, long after its last round, where the manual promises the proof that it is dead. And a rival with a near last round was refused so just after its state was bound, with no proof of the conflict.

**Cause.** Both were the leader answering before it had applied a round. It judges a last round by the newest round that it has heard of, but proves only from one that it has applied. And it refused a late rival of a waiting spend at once, although the round that binds the state may be certified already.

**Fix.** A spend whose last round is certified, but not applied, is sent back to its gateway, which tries again. Holding it at the leader would have needed one more queue, and a bound for it. The special case for late rivals is deleted: they wait for the first spend's round, as any rival does.

**Cost.** A late rival gets its answer a round later.

**Tests.** `TestAShardThatIsCatchingUpCallsNoDeadSpendTooLate`, which now also requires the proof, and `TestALastRoundInsideTheDeadlineIsRefusedAndHoldsUpNothing`, whose rival must now get the conflict. Both failed before.
