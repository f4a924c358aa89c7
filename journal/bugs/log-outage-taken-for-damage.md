# Failed reads made the log drop signed spends that the archive lacked

**Found by** the tester of a shard's core (a model).

**How it showed.** A lone replica's log failed to read for 4 s as the archive came back. It ran on, moved its base past the entries, and left a gap that stopped every new mirror.

**Cause.** The log renamed every read error as damage. It then dropped a damaged entry that the tree had, with all before it, and never looked at the archive's hold. A peer whose own read failed answered "not held".

**Fix.** A read that the disk refuses stops the node. A held entry is kept, and read again each second. A peer that cannot read says nothing. Dropping the entry had a purpose, which was to let a lagging follower copy a tree, so Raft is now shown a later start while the entries stay. A held entry is given up only if its bytes were read and are wrong, every peer says that it has no copy, and the archiver has come to it. Reading showed one more hole: nothing was held between a start and the archiver's first tick.

**Test.** `TestALogWhoseReadsAllFailStopsAndDropsNothing`, `TestAHeldEntryThatNobodyCanReadIsKeptUntilSomebodyCan`, `TestAFollowerCopiesATreePastAHeldEntryThatItsLeaderCannotRead` and `TestALastEntryThatCannotBeReadAtAStartComesBack`, which failed before.

**Cost.** An entry that stays unreadable on every replica holds the log until the operator stops the archive. See [the rest](../failed-reads.md).
