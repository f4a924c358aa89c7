# A gateway or checker in a read-only folder took an empty volume for its own

**Found by** the model that made [the earlier fix](unmounted-holder-frees-snapshots.md), which left this out.

**How it showed.** Such a node started before its volume was mounted, or on a new one. It told a cold start that it had no later round, and nodes on snapshots went on.

**Cause.** It cannot note beside `data/` that it has stored a round, and no note was taken for "never did".

**Fix.** It answers as a certifier or replica in a read-only folder does: its disk is empty, and it may be new. That holds every cold start but a network's first.

**Test.** `TestAnEmptyVolumeUnderAReadOnlyFolderHoldsAllButAFirstStart`.

**Cost.** Such a node whose volume does not outlast it, or that is first started during a full stop, holds that start until `resume`. While the network runs it costs nothing.

## Two holes beside it that no fix can close

- **A node that joined since, and is down.** Nothing on the old disks names it. [The argument](../going-back-unseen.md) gives two histories that no running node can tell apart, and it still holds: the locks that the poll now carries went back with the seats.
- **An archive that another copy of the operator's folder set and left.** If no folder in reach and no node's roster names the place, the command reads the same bytes as if it had never been set.
