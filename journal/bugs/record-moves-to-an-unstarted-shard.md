# Losing a site stopped rounds while a split waited for its replicas

**Found by** the tester of sites (a model).

**How it showed.** A split from two shards to three was published, and its folders not yet started. The loss of one site of four then stopped every round.

**Cause.** The record moved at once to seven candidates, two of which did not run.

**Fix.** [The holders](../the-records-quorums.md) follow the certified cut, and each shard is judged by itself.

**Test.** `TestTheRecordWaitsForASplitToHappen`, and theme 75.

**Cost.** None.
