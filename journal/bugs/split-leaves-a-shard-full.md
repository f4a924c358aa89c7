# A shard that was full stayed full after a split

**Found by** the tester, a model, of the system's limits.

**How it showed.** A shard's disks filled, and it was split, as the manual advises. The old shard still refused every spend as *full*, with half of its leaves gone.

**Cause.** The freed blocks lay inside the one file of leaves, which only gave back its end. They were kept for new leaves, but no new leaf was admitted, as admission goes by the file system's free bytes.

**Fix.** The store punches holes for its spare blocks, after a range is dropped and whenever the disk is down to its reserve. The second case covers a crash, and a split that an earlier release made. A hole's space is reserved again before it is written. The forecast's guess at the space within the file is gone.

On real processes with 4M leaves, the file went from 269 to 151 MiB, and the shard took spends again 66 s after the split. The range is kept until the archive has settled.

**Options.** These were reasoned about, and not measured.

- Count the free blocks as room. The log, the rounds and the outline cannot use them, so those would fill the disk. Three separate checks of the disk would also need the figure.
- Move blocks down and cut the file. That writes up to half of what is left, beside readers.
- Punch everything in `Drop`. A large shard has a million such blocks, and no leaf is written meanwhile. So it is 128 blocks a round.
- Give back every free block. Merges would then work in the reserve of a full disk. So one is kept for every eight in use.

**Cost.** 200 GB take about two hours to return, and the forecast is too gloomy until then. After a restart in that time, the rest returns only once the disk is short. The file reads as before, but an earlier release reserves no space before it writes into a hole. On macOS, and on file systems with no holes, the bug remains.

**Tests.** `TestASplitGivesTheOldShardsDiskBack`, `TestAReplicaThatIsShortOfDiskGivesBackWhatAnEarlierSplitFreed` and `TestSpaceWithinTheFileIsGivenBackAndTakenAgain`.
