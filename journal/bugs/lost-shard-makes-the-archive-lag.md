# With a shard lost, `status` said that a whole archive was behind

**Found by** a model that used the last release. It was a known issue.

**How it showed.** `status` said that the archive was hundreds of rounds behind, just when the operator needed to know whether it would do.

**Cause.** A shard with no report counted as archived up to round 0.

**Fix.** The state is then `unknown`. Its detail says that no replica of that shard answers, and names `archive check`.

**Test.** `TestAShardThatIsLostDoesNotMakeTheArchiveLag`.

**Cost.** Programs that read the state meet a new value.
