# Two nodes ran on one data folder, and destroyed each other's log

**Found by** a tester (a model) who replayed accidents that operators of similar systems have reported.

**How it showed.** Two replicas' `data` links named one folder. They made a majority, and after a clean restart none of five certified spends could be proved.

**Cause.** The only lock was the pid file, which is beside `data/`.

**Fix.** The [owner's name](swapped-disks-lose-accepted-spends.md) keeps out another node. A lock on the folder itself keeps out a second copy of the same node, and two that start at once on an empty folder. `backup` of a stopped node and `restore` take it too. It is on the directory, so it needs no write, and deleting a file does not release it.

**Test.** `TestTwoProcessesNeverShareADataFolder`.

**Cost.** None measured.
