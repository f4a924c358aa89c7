# A test deleted the folder of a node that had not ended

**Found by** `TestARotationDoesWithoutALostFolder`, once, in a whole run. The test was wrong.

**How it showed.** Deleting a killed replica's folder failed with "directory not empty".

**Cause.** `halt` waited for the node's lock. A real process has ended by then. A simulated one is a goroutine, which drops its lock and
then puts back its pid file, as a killed process would leave it. That raced with the deletion. This was read in the code; the failure did not repeat.

**Fix.** `halt` also waits for the simulated program to end. `testnet.Kill` already did.

**Test.** `TestAHaltedNodeHasEnded`, which failed without it.
