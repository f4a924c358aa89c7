# Two runs of `reports` on one file lost a till's sales

**Found by** the tester of the voucher fixes, a model, on real processes.

**How it showed.** Two tills wrote to the shop's file at once. Both exited with 0, and in 2 tries of 20 the file had only one's sales. Another run mended it.

**Cause.** Each read the file and replaced it, with no lock.

**Fix.** The folder is locked from the read to the write. A run that waits over 2 s fails, and says to run it again. Appending needs no lock, but a power cut would then leave half a report, which `books` calls broken on every later run.

**Cost.** A share may not pass such a lock between machines, so tills on different machines should have a file each.

**Test.** `TestTillsThatWriteOneFileAtOnceKeepEachOthersReports`, which failed before.
