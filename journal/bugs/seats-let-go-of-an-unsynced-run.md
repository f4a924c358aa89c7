# The seats let go of a run that the archive had not synced

**Found by** the tester of the core under disk faults (a model), on real processes and ext4.

**How it showed.** The archive's drive hangs after a run has its name, and before its folder is synced. The shard is split, everything loses power, and the shard its disks. `recover` gets the leaves back, but those rounds' signed spends are gone, so no mirror can ever check them.

**Cause.** Followers read the run back from the page cache, and the seats deleted their copies on that word.

**Fix.** The check that releases the seats syncs each run's folder after it has read the run. The writer has synced the spends before it names the run.

**Test.** `TestARunWhoseNameIsNotSyncedIsNotYetArchived`, which failed without it.

**Cost.** With an archive in a folder, one more sync a run on each replica, and two in shard 0. No round waits for them.

**Rejected.** A sync in every read. On ext4 each would commit the journal, and the sweeps read all the time.

**The same after a restart,** by reading. A replica took runs over a minute old as read, though the drive may have hung that long. It now first syncs the last one's folder. `TestAReplicaThatRestartsSyncsTheLastRunBeforeItCountsIt` failed without that.
