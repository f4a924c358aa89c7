# An old copy of a network with no archive certified a state twice

**Found by** the model that fixed [`recover` of an old copy](recover-of-an-old-copy-spends-twice.md), which left it open.

**How it showed.** A stopped network with no archive was copied, ran on, and the copy was put back. Every node knew from its stamp that it
was a copy. They started unasked, and a state that was spent after the copy was certified to a second payload.

**Cause.** A copied replica doubted only an archive. With none, it was enough that every node had answered.

**Fix.** A replica whose copy came with no archive needs the operator's word, four intact certifiers, a running network, or a node that has outrun the copy.
That is a certifier or replica on its original files, whose round is later than any waiting replica's, and than the locks of five copied certifiers.
To set an archive afterwards does not help. Copied certifiers already waited for shard 0. No message has a new field.

**Wrong guesses.**

- To compare the holder with every copy's round. Copied certifiers start first, and learn the holder's round. The lock that each had at its start does not move.
- To compare it with the replicas alone. An idle leader may be the only one that stored the last round before the copy. Five certifiers had locked that round.
- To count a gateway or checker as a holder. They have no stamp.

**Tests.** `TestACopyWithNoArchiveNeedsTheOperatorsWord`, `TestOnlyANodeThatHasOutrunACopyWithNoArchiveFreesIt` and
`TestAnIdleNodeDoesNotFreeACopyByWhatItLearnsFromIt` failed before. `TestACopyWithNoArchiveWaitsForTheOperatorsWord` uses real processes.
Three tests of the gate started such copies with no word, as did the upgrade tests, which unpack the fourth release's network. They now require the question, and then answer it.

**Cost.** A network with no archive that moves to another disk needs `resume --last-state` once. So may copies beside a holder, if three certifiers are not copies.

## What remains

The holder may itself have stopped before the network did. If it is a replica, and all else is put back, the copies catch up with it and go on.
Every disk is then as it would be if the whole network had stopped with that holder, when the copies must go on with no operator (`old-disk-all-but-leaders`).
`TestOpenCopiesDoNotGoOnFromAHolderThatStoppedEarly` shows it. To close it, delete `outrun`, and give up that promise.

**Closed** by [the count of intact seats](../four-intact-seats.md), which reads neither an archive nor a node that was not copied, and takes data with no stamp for a copy. `TestOldCopiesAreNotFreedByANodeThatWasNotCopied`, `TestOldCopiesDoNotGoByABucketThatWasLeft` and the upgrade test show it.
