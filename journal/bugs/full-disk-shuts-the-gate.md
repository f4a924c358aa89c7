# A full disk shut the gate

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** Every scan was undecided, where the release went on admitting. Both SDKs.

**Cause.** A record held a secret, and so needed a data block.

**Fix.** Records are empty again: see [the new design](../gate-receipts.md).

**Test.** `TestARecordNeedsNoDataBlock`, and the tester's script on a full file system.

**Cost.** None.
