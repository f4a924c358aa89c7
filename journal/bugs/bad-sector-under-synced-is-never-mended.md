# A bad sector under the log's note was never mended

**Found by** the tester (a model) of [the fix that added the note](zeroed-last-header-cuts-the-log.md), on real processes and a drive that takes 2 s to fail a read.

**How it showed.** With one bad block under `log/synced`, a shard of one replica refused 60 of 100 spends, for good, and its backup failed.

**Cause.** Each sync wrote a part of that block, so the kernel tried to read it first. The error was dropped.

**Fix.** The note fills its block, which needs no read and replaces the sector. `disk.Overwriting` would have mended it too, after a dozen more failed reads.

**Test.** `TestTheNextSyncMendsABadSectorUnderTheNote` fails without it. In the tester's script all 100 spends are certified with no failed read, and the backup works.

**Cost.** Each batch copies 4 KiB into the page cache, in place of 150 bytes. The start that meets the bad block still waits for its reads to fail, which took 10 s on that drive.
