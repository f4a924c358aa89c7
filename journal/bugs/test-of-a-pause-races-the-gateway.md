# A test of a paused network failed on fast disks

**Found by** a fixer (a model), in a run of the command's tests in memory. `TestARestoredShardCannotOverruleAnIntactCommittee` failed in 3 runs of 14, with and without that fixer's changes.

**Cause.** It asked for `paused` after a spend of 5 s. A gateway says so 5 s after it got its last round, and dates by its arrival any round that is just one past the last. By reading, one that has just started got two old rounds in turn, the second after the spend began. Its newest round was from before the stop, so none was certified.

**Fix.** If the gateway does not yet say so, the test waits that long once, and requires `paused` at the very same round. A second reader, a model, saw that this would pass rounds that were
certified during the spend, so that round must also be dated before the nodes started.
