# A few bad sectors in a small log segment stopped a replica for good

**Found by** `TestSmallDamageToAnyFileIsMended`, once the sequencer's records had left shard 0's log. Segments then lived longer, and the test's bad sectors added up until all four blocks of one were bad.

**Cause.** The guard told bad sectors from a failed disk only by reading other blocks of the same file. A quiet shard's segment may have two or three written blocks, so a short run of bad sectors looked like a dead disk, at every start.

**A wrong turn.** It was first put down to one bad sector in a segment of one block, which the guard already let pass, and the test was made to log more spends. A trace of the probes showed the four. The test has its former load again.

**Fix.** If at most four probes failed, the guard also tries the first block of the folder's other files. A large file that fails throughout still stops the node: each failed read can take seconds, and there would be thousands. As before, [neither verdict deletes anything](../failed-reads.md).

**Test.** `TestOtherFilesTellBadSectorsAllOverASmallFileFromAFailedDisk`.
