# A wallet's folder needed the right to list its parent

**Found by** the tester of the voucher library (a model), on real processes, in Go and TypeScript.

**How it showed.** Under a parent of mode 711, every write failed.

**Cause.** `Folder.Put` opened the parent to sync it. The client's own folder had been mended, and this copy had not.

**Fix.** Both use one function, `SyncName`.

**Test.** `TestAFolderNeedsNoRightToListItsParent`, which failed before.

**Cost.** None.
