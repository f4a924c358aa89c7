# `status` blamed disk or memory for a lost log

**Found by** the tester of backups (a model).

**How it showed.** Every replica of a shard was restored from a backup. `status` said "it is short of disk or memory", with 70 GB free.

**Cause.** The log has three kinds of trouble, and the lead's policy needs only to know that there is one, so all were folded into "full". The status then printed the policy's word.

**Fix.** A replica's condition carries the log's own reason, unless that is a short disk.

**Test.** `TestALostLogIsNotCalledALackOfRoom`, which failed with the old words. **Cost.** None.

**Broken again within the hour,** and caught by that test in CI. The fix that keeps a replica on an old disk from standing for election also kept it from making the claim that shows its log to be short. A lost log was then silent, in `status` and in the alert. A replica with no leader now asks its peers for a certified cut that it lacks.
