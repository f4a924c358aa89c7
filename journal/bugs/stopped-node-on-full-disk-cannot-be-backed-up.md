# A stopped node on a full or read-only disk could not be backed up

**Found by** a tester of the operator's tools, a model.

**How it showed.** `check` called the folder intact, and `backup` failed on its `pid` file, just when a backup is most wanted.

**Cause.** `backup` keeps the node from starting by taking its `pid` file, which is a write.

**Fix.** Where the disk is full or read-only it goes on with the lock on `data/` alone. That needs no write, and a node takes it too.

**Test.** `TestAStoppedNodeOnAFullDiskIsBackedUp`. **Cost.** None.
