# An idle certifier frees an old copy of a running network

**Open. Found by** a tester, a model, of [the guard for copies with no archive](old-copy-with-no-archive-spends-twice.md).

**How it showed.** A network had no archive, and one certifier had long been down. The running network was copied, its gateway a second after the rest. It ran on and stopped, and the copy was put back,
all but that certifier's files. The copies served unasked, and a state was certified to a second payload, in three runs of three. With that certifier put back too, they waited for the operator.

**Cause.** `outrun` takes the round that a node on its original files shows for its own. But such a certifier starts, and learns the newest round of any node, here the copied gateway's. Before the guard, this copy served unasked too.

**Not fixed,** and not tried, for lack of time. The tester proposed to count a holder by the round that it had at its start.

**Tests.** `idle-node-frees-a-copy-of-a-running-network` and `idle-certifier-frees-a-copy-whose-bucket-was-left`, expected to fail. In the second, the idle certifier learns the left bucket's round from the copied replica itself.

## Beside it

The same tester started an old tar of each of the first three releases' folders, once each. They have no stamp, so each started unasked and certified a rival. No fix was tried.

**Closed** by [the count of intact seats](../four-intact-seats.md), which reads neither an archive nor a node that was not copied, and takes data with no stamp for a copy. `TestOldCopiesAreNotFreedByANodeThatWasNotCopied`, `TestOldCopiesDoNotGoByABucketThatWasLeft` and the upgrade test show it.
