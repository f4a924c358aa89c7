# A network was lost over five idle rounds

**Found by** the core's tester (a model).

**How it showed.** The archive was away for 5 s with no spends. The power failed, and the only shard's disks were destroyed. `recover` said "round 5 is missing", with every leaf at hand.

**Cause.** A new replica needs every round's certificate, and the certifiers kept theirs only in memory, at most 4,096. They also dropped a certificate that came after a later one.

**Fix.** A certifier syncs each certificate to `data/kept`, and takes a new lock only once those that came with the Commit are there. It keeps them until most of shard 0's replicas have read them back from the archive, and the last 4,096 in any case. So a round is always either in three honest locks, from which it can be certified again, or on three honest disks.

**A second hole,** which I found by reading while I made that argument. One set of commit votes can certify three rounds. A gateway that stored the third, just before the power failed, would show it to the certifiers, and the first two would then be neither stored nor certified again. So a commit vote now says which certificate its seat has synced, and the sequencer announces a round only once five have its parent's. I did not reproduce that on real processes. In the test, round 3 was announced while no seat had round 2.

**Tests.** `TestTheRoundsUnderALockOutlastALossOfPower`, `TestNoLockPassesARoundThatCannotBeKept`, `TestRoundsAreKeptUntilTheyAreArchivedAndOld`, `TestNoRoundIsAnnouncedBeforeFiveSeatsHaveSyncedItsParent`, and the simulation's theme of power cuts.

**Cost.** One more write and sync a round on each certifier, which is usually done before the next Commit comes. About 40 MB of disk, and 10 KB for each round of an outage. Rounds that share their votes, as after a failed attempt, are announced a round trip and a sync apart. With an archive, a certifier on a full disk no longer votes. With none it writes the rounds if it can, and nothing waits for that.

**Wrong guess.** I first synced the rounds and the lock side by side, and held back only the vote. The lock could then reach the disk alone, and leave out a round that nobody had.
