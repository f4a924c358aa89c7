# `recover` passed its check, shut the old replicas out, and never ended

**Found by** the archive's tester (a model).

**How it showed.** A shard was lost during a spell of slow writes. The new replicas logged "5 subtrees cannot be rebuilt" over and over, and the command waited without saying why.

**Cause.** The trigger was [a spare object](stray-spends-object-blocks-recovery.md). But the hang came from two paths: the command read the archive *with the checkers' leaves laid over it*, which hid the fault, and the replicas read the archive alone.

**Fix.** Whatever the command finds is staged in a scratch folder on top of the archive (`archive.Staged`). It then reads that as a new replica will, with no other source, and writes to the real archive only if every lost shard gives its roots. If another writer has taken one of the names meanwhile, it starts again from what is there. The last wait names each new replica that does not answer or is not ready.

A shard with a backup is not rehearsed from the archive: its first replica gets the very store that was checked.

**Tests.** `TestNothingIsWrittenThatANewReplicaCouldNotLoad`, `TestARecoveryGoesOnFromWhatAnOldReplicaWroteMeanwhile` and `TestStagedWritesAreReadAtOnceAndMadeOnlyByCommit`.

The seats now keep unarchived spends on disk, so there may be more than fit in memory. Rounds that three seats agree on are therefore staged one at a time (`TestSpendsThatThreeSeatsAgreeOnAreNotHeldInMemory`). From the first round that they do not agree on, the rest are still held in memory.

**Cost.** Room on the operator's disk for what the archive lacks. If fewer than three seats agree on some round's spends, the leaves are read twice: once to choose, and once to rehearse. If three agree on wrong spends, which takes three liars, it now refuses where it may have made do with a gap.

## Still open

The rehearsal runs on the operator's machine. It cannot show that the new machines can reach the archive: `recover-though-new-machines-cannot-read-the-archive`. The archive is whole by then, and the replicas keep trying.

No fix was tried. Nothing runs on those machines until the roster that shuts the old replicas out has given them keys, so it takes a new step in which they start first.
