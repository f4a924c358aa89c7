# `recover` did not ask the seats for a torn last run

**Found by** the tester of the fixes to recovery, a model.

**How it showed.** A shard lost every disk, and the archive's store had cut short the last run and its spends, which no replica had read back yet. `recover` refused, though every seat had those spends. It worked once the two objects were deleted.

**Cause.** It asked the seats only for the rounds after the chain's last header.

**Fix.** It first writes the damaged runs at the chain's end again, if three seats agree on all of a run. That is the code that fills a gap, and the writes are staged, so nothing is replaced unless the whole shard then gives its roots.

**Test.** `TestTornLastRunsAreWrittenAgainFromTheSeats`, which failed without the fix.

**Cost.** The last run is read once more.

**What is open.** A torn run with a whole one after it is still not fetched, as `recover-ignores-the-seats-for-a-torn-earlier-run` in `test/known` shows. The likely fix is to go on backwards, after a failed rehearsal, for as long as the seats have the runs. I did not try it. `TestRecoverNamesWhatIsWrongOrMissingAndChangesNothing` damages such a run and expects a refusal, so it may need seats that have let go.
