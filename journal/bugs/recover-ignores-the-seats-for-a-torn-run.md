# `recover` did not ask the seats for a torn last run

**Found by** the tester of the fixes to recovery, a model.

**How it showed.** A shard lost every disk, and the archive's store had cut short the last run and its spends, which no replica had read back yet. `recover` refused, though every seat had those spends. It worked once the two objects were deleted.

**Cause.** It asked the seats only for the rounds after the chain's last header.

**Fix.** It first writes the damaged runs at the chain's end again, if three seats agree on all of a run. That is the code that fills a gap, and the writes are staged, so nothing is replaced unless the whole shard then gives its roots.

If the shard still cannot be rebuilt, it goes on backwards past whole runs, for as long as the seats have them. My first fix stopped at the first whole run, and so missed a torn one before it.

**Tests.** `TestTornLastRunsAreWrittenAgainFromTheSeats` and `TestATornRunBeforeAWholeOneIsWrittenAgainFromTheSeats`, which failed without the fix. `TestRecoverNamesWhatIsWrongOrMissingAndChangesNothing` damages such a run and requires a refusal, so its seats now lose their copies first.

**Cost.** The last run is read once more. A recovery that is about to refuse first fetches what the seats keep of the shard.
