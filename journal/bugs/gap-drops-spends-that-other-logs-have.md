# A gap dropped signed spends that two of three logs still had

**Found by** the tester of the archive's fixes, a model.

**How it showed.** The archive was down, and one replica of each shard started on an empty disk. `archive set` then named an older copy, or an empty place. In four shards of eight, the outage's signed spends ended up in neither place. With the empty one, `status` said *current*.

**Cause.** No log reached the new place's end, so each replica was ready to mark a gap up to its own log's start. The rebuilt one often won. The others mended a marker only from its first round, so they passed over all of it, and trimmed their logs.

**Fix.** A replica that reads a marker back writes whatever later part of the gap its log has, and then shortens the marker. The log is held until that reading.

**Not taken.** Letting only the longest log give up. Replicas do not tell each other where their logs start, and the longest may be away just then.

**Test.** `TestAGapGetsAllTheSpendsThatAnyLogHas` failed before.

**Cost.** Replicas whose logs start at different rounds may each write that part once.
