# An interrupted `init --import` could not be run again

**Found by** the tester of the operator's tools, a model.

**How it showed.** After Ctrl-C while it archived the list, the same command failed: "this is the archive of network X, not Y". The fourth release ran again, as it had no default archive.

**Cause.** `init` had claimed `D/archive` for a network that it then threw away. Its advice to empty the place was replaced by "interrupted".

**Fix.** If `init` made the archive's folder, it removes it again. Where it cannot, as after a kill or in a place that was there before, the next attempt says what to do.

**Test.** `TestAnInitThatIsInterruptedWhileItArchivesCanBeRunAgain` failed before. **Cost.** An interruption waits for up to eight bases that are being written.
