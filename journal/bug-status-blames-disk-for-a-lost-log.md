# `status` blamed disk or memory for a lost log

**Found by** the tester of backups (a model).

**How it showed.** Every replica of a shard was restored from a backup. `status` said "it is short of disk or memory", with 70 GB free.

**Cause.** The log has three kinds of trouble, and the lead's policy needs only to know that there is one, so all were folded into "full". The status then printed the policy's word.

**Fix.** A replica's condition carries the log's own reason, unless that is a short disk.

**Test.** `TestALostLogIsNotCalledALackOfRoom`, which failed with the old words. **Cost.** None.
