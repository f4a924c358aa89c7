# A hung share kept a cleanly stopped network stopped

**Found by** the tester of the deployment files (a model), apart from the tester of backups.

It showed after a clean stop, as in an upgrade. The cause, the fix and the test are those of [the same after a power cut](resume-ignored-when-archive-share-hangs.md).
