# After a power cut, `recover` refused the backup of the last replica as "going back"

**Found by** the model that was fixing `recover`, by asking what [the log in a backup](recover-drops-log-in-backup.md) meets after a real power cut.

**How it showed.** The only replica had stored round 4 when the power failed. "The backup has round 4, but the certifiers know only round 3: start them on their newest data." They were on their newest data, so nothing helped.

**Cause.** A certifier stores its newest round with its next vote. So after a power cut the committee is often one round behind a replica, with that round locked. The archive was allowed that much, and a backup was not.

**Fix.** If a backup's newest round is one that the certifiers have locked, the command shows them its certificate, and looks again. A backup that is further ahead is still refused.

**Test.** `TestABackupMayBeARoundAheadOfTheCertifiers`. My first version passed without the fix: the gateway had stayed up, and rounds of 250 ms left no time between votes.

**Cost.** One more look, of a quarter of a second.

**Not fixed.** On a network with no archive, a round with leaves that is locked and that *no* replica saw certified makes the command refuse, though a backup's log has its spends. Start that replica instead.

That has since been fixed: `TestABackupsLogGivesTheLeavesOfALockedRound`.
