# A certifier on a full disk cast no vote, and was ready

**Found by** the tester (a model) who was given [the change that keeps rounds on the seats' disks](power-cut-outruns-a-current-archive.md), which had caused it.

**How it showed.** Two certifiers' disks were full. `status --require all` passed, the operator stopped a third, and rounds stopped.

**Cause.** A vote now waits until the rounds under it are synced, and readiness did not know. **Fix.** A certifier whose last such write found no room is not ready.

**Test.** `TestNoLockPassesARoundThatCannotBeKept` now asks that too, and failed before. **Cost.** None. A seat that has room for rounds but not for spends was [left ready](short-checker-keeps-its-shard.md) at first.
