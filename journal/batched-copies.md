# A copy of leaves is flushed once a second

**Problem.** On a loaded machine, [a copy of 128 nearly empty subtrees took 40 s](bugs/tests-fail-on-a-small-machine.md). `Filler.Commit` flushed the store for each subtree: the data file, and then the manifest. A fill into a subtree that was held committed a second time, to free the runs that it had replaced. Dropping a range committed for each subtree too.

**Count.** `TestASplitCopiesAndDropsItsSubtreesWithFewSyncs` counts the syncs of `data/leaves` in a split of 156 subtrees, on the simulated clock.

| | Before | After |
|---|---|---|
| A new replica, until its tree is loaded | 456 | 5 |
| An old replica, until it has dropped the range | 315 | 5 |

**Options.** The first two were judged on paper.

| Flush | Why not |
|---|---|
| Only at the end | A reload closes the store and forgets what is not flushed. A copy over a slow link is reloaded whenever the log moves past it, and only ends because each try keeps its subtrees |
| After so many subtrees or bytes | The same, for a copy that stalls just under the threshold |
| At most once a second, and at the end (chosen) | A crash or reload costs about a second of copying |

**Crash safety is the same,** since the manifest is still the only commit point, and a subtree is whole in it or absent. `Commit` now makes leaves readable, as `Append` does, and `Round` says when they are durable. A fetch reports only after its last flush, so nothing that follows it had to change. It flushes after an error too, or a peer that always sends one wrong page could undo the good ones at each try.

**Cost.** Replaced runs wait for a commit, so a copy can hold 128 more blocks, as ordinary merging does. On a full disk it commits at once. The 40 s were not measured again.
