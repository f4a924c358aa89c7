# Two bad sectors stopped a replica for good

**Found by** a tester (a model), who ran the fourth release's `TestSmallDamageToAnyFileIsMended` on [the work on failed reads](../failed-reads.md). That work had changed the test so that bad sectors no longer added up.

**Cause.** Each value of the log's state or the manifest went to one slot of two. With both copies of a slot unreadable, nothing said whether it held the newer, so the replica stopped. The release had passed by throwing the file away.

**Fix.** These cells write each value to both slots, and say so in its sequence. Any one sound copy of four is then the last value. A value of more than a sector has a sync between the slots, so that no power loss tears both.

**Tests.** The sweep restarts in the released order again, and keeps the later rule that a second flipped bit does not undo the first. `TestNoDamageTakesACellBack` tries each set of copies. Tests of one lost slot now run on a cell in the released layout, or expect no loss at all.

**Cost.** Twice the bytes and a second sync for each commit of the leaves, and for the round that a gateway or checker remembers. No vote or log batch waits for those. The simulated load meets its targets; nothing was measured on a real disk. A certifier's votes and marks keep one slot for each value, since [a second sync there missed a target](damaged-last-vote-goes-back.md), so two bad sectors in one slot still stop it.
