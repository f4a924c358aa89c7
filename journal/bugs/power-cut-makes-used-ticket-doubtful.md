# A power cut made the last admitted ticket doubtful

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** The power failed 2 s after an admission, and every rescan was *doubtful*. Both SDKs.

**Cause.** The removal of the record's last trace was never synced, so that nothing would come between it and the verdict.

**Fix.** It is synced in the background. A cut before that sync ends leaves the same disk as one just before the opening.

**Test.** "the removal of a record's last trace is synced too". For Go, only the tester's script cuts the power.

**Cost.** One more sync, which nobody waits for.
