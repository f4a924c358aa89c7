# One restore installed another node's half-written data

**Found by** the tester of backups (a model).

**How it showed.** Two nodes' `data` linked to folders on one disk, and were restored at once. One exited with 0 and had the other's partial store.

**Cause.** Both staged in `restoring.tmp` beside the link's target, while each locked only its own node's folder.

**Fix.** The staging folder is named after the data folder, which the restore now locks.

**Test.** `TestRestoresOntoOneDiskKeepApart`, which runs one restore inside the other's check.

**Cost.** A `restoring.tmp` that a killed restore of an earlier release left must be deleted by hand.
