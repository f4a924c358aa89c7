# A copied network went on without the operator's word

**Found by** `TestANetworkMovesWithItsDefaultArchive`, in one of three whole runs of the tests.

**How it showed.** A new network certified one spend, was killed, and was copied with its archive. After `archive set` the replicas should have waited for `resume`. They served.

**Cause.** A node wrote its first stamp in the background, once it had seen a round. Killed before that, it left none, and data with no stamp counts as no copy.
With `strace` delaying only the stamp's sync, no node had one after the spend, and the copy served. Without the delay all had one, and it waited.
The failed run's folders are gone, so that this is what happened there is an inference.

There was a second cause: the mark of a new node's data hid a stamp that did not fit.

**A wrong guess** was a race in `archive set`. What a replica has read of an archive is dropped with the place, and judged by the place that it was read from.

**Fix.** At each start a certifier or replica stamps data that is no copy, before it stores a round or answers a peer. If it has no stamp and cannot write one, it does not start.
A new node's data can now be a copy too. Data with no stamp still opens, since only releases before the fourth leave that after a run.

**Tests.** `TestACopyFromBeforeTheFirstRoundIsKnownForOne` failed with the first cause alone mended. `TestANodeStartsOnlyOnDataThatHasAStamp` came with the fix. The first test is required again.

**Cost.** Two syncs at each start. Data with no stamp does not open on a full disk. A network that was started, and copied before its first round, needs `resume` as any other copy does.

**What it cannot see** is a copy whose stamps were left out, or one of `init`'s folders that no node had opened.
