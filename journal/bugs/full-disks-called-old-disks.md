# Full disks were called old disks

**Found by** the tester of the deployment files (a model).

**How it showed.** With every replica's disk full, `status` said that they were on old or empty disks and advised `recover`. Freeing room was all that they needed.

**Cause.** Any replica that stayed behind a stopped committee was taken to have gone back.

**Fix.** One that holds the next round and has no room for it says that instead, in `status` and in its log.

**Test.** `TestAFullDiskIsNotCalledAnOldOne`. **Cost.** None.
