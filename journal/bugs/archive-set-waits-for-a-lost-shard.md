# `archive set` waited for ever for a lost shard

**Found by** the fixer of `recover` (a model), by reading.

**How it showed.** With a shard's replicas gone, the command published its roster and then timed out. That is just when it is needed, to tell `recover` where the archive has moved.

**Cause.** It waited for most of *every* shard. **Fix.** It does not wait for a shard whose replicas are all down; they get the roster from any peer if they return.

**Test.** `TestTheArchiveCanBeSetWhileAShardIsLost` failed before. **Cost.** None.
