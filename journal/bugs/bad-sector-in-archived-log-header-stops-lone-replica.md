# A bad sector on an archived log entry kept a lone replica down for good

**Found by** the tester of the fixes for failed reads (a model). One of those fixes caused it.

**How it showed.** The header of a term's first entry could not be read. The tree and the archive both had that entry, but the replica never served again.

**Cause.** A replica does not load its tree while that would drop entries that are held for the archive. The hold starts at zero, and only the archiver raises it, which needs the tree. Only a leader ends that wait, and a lone replica has none.

**Fix.** In that wait, the archiver reads the runs and spends of the held entries, which takes no tree, and raises the hold.

That was not enough, as my test showed: the tree loaded, and the shard stayed down. The sound entries after the tree's round had not been linked when the log was opened, and only the next start takes them in. The last release needed that second start too, and did not say so. Now the replica stops by itself after ten seconds without a leader, and its supervisor starts it.

**Test.** `TestALoneReplicaGoesOnWithoutAnUnreadableEntryOnlyIfItIsArchived`.

**Cost.** Those entries are given up after one reading of the archive, and not two.
