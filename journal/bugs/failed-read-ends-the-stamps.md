# One failed read ended the renewal of a folder's stamp

**Found by** the core's tester, a model, by reading.

**How it showed.** After one failed read of `data/stamp`, a running node never renewed it again, and logged nothing.
A later copy of its files, written back over them, would then have passed for the original.

**Cause.** A stamp that cannot be read counts as a copy's, which is right at a start. The loop that renews it ended for good at the first copy.

**Fix.** It skips that turn, warns, and looks again at the next.

**Test.** `TestOneFailedReadDoesNotEndTheStamps`, which failed without it. It was not shown on real processes.

**Cost.** None.
