# A stopping node stamped a copy as the original

**Found by** the tester of the last fixes, a model. [Renewing the stamp](folder-synced-back-spends-twice.md) caused it.

**How it showed.** The network's folder was swapped for an older copy while its nodes ran, just after the leader had crashed. They were
restarted, asked for no `resume`, and certified a state twice.

**Cause.** The stamp is written by its path. The last renewal went into the copy.

**Fix.** A node stops renewing once the folder at that path shows as a copy.

**Test.** `TestANodeDoesNotStampACopyThatWasPutInItsFoldersPlace`. **Cost.** None. No tester has tried this fix.
