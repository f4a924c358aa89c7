# A checker's bound on memory ignored its share

**Found by** a [review of checkers](../reviews/restarts-and-checkers.md), by a model.

**How it showed.** In a test, a checker that had been given no shard held a full bound of spends for each shard that sent it some. By default that is 384 MiB a shard, with witnesses.

**Cause.** It takes slices of any shard, since a leader can hear of a move before the new checker does.

**Fix.** The shards outside its share have one bound between them. A shard that a split is about to make is not counted as outside: no brief lists it, and the first version would have let another shard's liar hold up its birth.

**Test.** `TestShardsOutsideACheckersShareHaveOneBoundBetweenThem`.

**Cost.** If liars fill that bound, what a moved shard sends ahead of the brief is dropped, and must be asked for again. It was not run on real processes with a liar.
