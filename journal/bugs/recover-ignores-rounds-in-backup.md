# `recover` called a round missing that its backup had

**Found by** the archive's tester (a model).

**How it showed.** The archive was behind, the certifiers had been restarted, and the only shard was lost. "Round 14 is missing", it said, with a backup of round 46 on its command line.

**Cause.** A backup's history was only ever appended to. The search for a round asked the archive and the nodes.

**Fix.** It asks the backups too, and checks their rounds as it does the archive's.

**Test.** `TestABackupGivesTheRoundsThatTheArchiveAndTheCertifiersLack`.

**Cost.** None.
