# A rerun said that a change was called off, though it was made

**Found by** a test that failed once on a very crowded machine, `TestAMoveThatTimesOutWritesItsFolderAndSaysHowToFinish`. Three copies on one core failed it again.

**How it showed.** A `move` timed out before the certifiers had agreed. Its rerun timed out too, and said that another copy of the operator's folder had been quicker, and that the network is as it was. The move was under way.

**Cause.** The certifiers chose the first run's request after the second had planned. A command then plans again, and finds its change made. But with no time left it only reported that it had been overtaken.

**Fix.** It looks for the earlier run's receipt, writes the new nodes' folders, and reports that change. The test that failed is unchanged.

**Test.** `TestARerunThatTimesOutSaysThatTheEarlierRunsChangeWasMade`, on the simulated clock, which failed before.
