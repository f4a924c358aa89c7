# `recover` refused the backup of a stopped replica that had every spend

**Found by** the archive's tester (a model).

**How it showed.** The runbook's last resort, a backup of an old replica's folder, was refused as "of round 3", though `backup` had said round 38.

**Cause.** A leaf store trails its replica by some tens of rounds, and the rest is in the log. `recover` threw the log away, so that it could not reach the new replica.

**Fix.** The log is read first (`rescue/backup_log.go`). The certified cuts say which entries each round was offered, also for rounds that the replica died too soon to hear of. A log counts for a round only if it holds the entry that the cut names. A log may offer a state that is already spent, so the first leaf wins, and the roots decide. The signed spends go into the archive too, which therefore gets no gap.

**Tests.** `TestABackupsLogGivesItsLastLeavesAndTheirSignedSpends`, and `TestTheBackupOfAKilledReplicaGivesWhatOnlyItsLogHas` on a network with no archive.

**Cost.** Those spends are held in memory. So it archives at most the last eight million from a log, and marks a gap before them. It does the same for rounds before a split, whose other half it does not read.
