# An old copy that left the stamp in place got a state spent twice

**Found by** the tester of [the closed losses](../reviews/losses-on-real-processes.md#a-copy-that-leaves-the-stamp-in-place) (a model). It was then left as beyond the fault model.

**How it showed.** Folders of the second release, which have no stamp, were copied over the upgraded certifiers' with `cp -a`. The new stamps stayed, and still fitted. One state was certified to two payloads. So it went with any copy that leaves out `data/stamp`.

**Cause.** The stamp vouched for its own file, and said nothing of the votes beside it.

**Fix** (`node/copy_round.go`). A second line names the round that the ballot file has synced. It is written in place within 250 ms of each round, with no sync: any value that reaches the disk is true. A start that finds an earlier round in the ballot file removes the stamp. Otherwise the copy would learn a later round from a peer, and pass for intact at its next start.

**Not taken.**

- The lock's round, which is later. A new ballot can lower it, and a power cut just then would make copies of all seven seats.
- The round in a file's name, which no `cp -a` would replace. A name that changes each second makes copies of a running folder fail.

**Tests.** `TestAnOldCopyThatLeavesTheStampInPlaceSpendsNothingAgain` runs the commands, and spends twice without the fix. `TestARoundIsReportedAsSyncedOnlyOnceItOutlastsAPowerCut`, `TestAStampFollowsTheSyncedRoundAndKeepsItThroughAStart` and `TestAStampThatNamesNoRoundStillFits`. The simulation has no stamps, so it has no theme for this.

Three tests had used this very hole to play a disk snapshot. They now also cut the round off the stamp, so their seats still see nothing.

**Cost.** One small write a round. Earlier stamps still fit. An earlier release takes data with the new stamp for a copy.

**What remains.** A copy under 30 s old that is written over the same files after a crash, stamp and all. And a copy from the very last round, which may lack a lock.
