# A bounded archive

## The problem

Bases were renewed every day, and nothing was deleted. At 100 billion leaves that is 7 TB a day, by calculation. The daily rule had a reason: a recovery reads every run since the base, and a shard writes one a second. Renewing only when the tree has grown by a quarter would leave a year of runs, or 31 million requests. So the runs had to be merged too.

## Packs, not longer runs

Only the last of these was built.

| Option | Why not |
|---|---|
| Replace a thousand runs with one under the first's name | A reader that is halfway finds its next name gone. The mirror, the recovery, four lanes of the archiver and the start-up guard would each need a rule for that. Two prunes could replace each other's work. Spends do not name their rounds, so a lost long run could not be rebuilt from them |
| Delete old leaves, since spends give them again | The same dating problem. It saves 72 bytes a leaf, which the aim of 450 does not need |
| A lease that readers hold | Mirrors have no right to write |
| **Copy the objects, byte for byte, into one pack for each folder** | Chosen. It keeps each object's header of 82 bytes |

A name gives the same bytes before and after, so only the listing and the reading of one object know of packs. A pack is created once and never deleted, so two prunes need no lock. The leader packs its own leaves, or a recovery's speed would depend on someone's timer.

Five things were less obvious:

- **Which copy wins.** A deleted name can be created again, by a writer that was paused, with another last round. So a whole copy in the pack wins, and [the writer is told that it lost](reviews/stored-data.md). But a mended run must win over a damaged copy, and a gap marker must stay replaceable. So markers and damaged objects are never packed.
- **A listing is not atomic.** It could miss both a run and its pack. On S3 the pack's name sorts last, so it cannot. A folder has no order, and is read twice.
- **One index would put a thousand runs behind one bit.** If it is damaged, readers find the copies by their own headers. Nothing is deleted on such a pack's word. Losing a whole pack of spends still loses more than losing one object did.
- **Several small packs for each folder** would have needed no ranged reads, but a listing at each miss, and a mirror misses ten times a second.
- **An older program** would call a pruned archive damaged, and mend it. The label's version makes it say that it is too old.

## Bases

A base goes once two later ones have given their certified roots. One whose round has no subtree roots in the archive cannot be checked alone, and does not count.

Keeping two does not protect a slow reader: a young tree grows by a quarter every few minutes. A grace period would only be a guess. But a leaf names its round, so any later base contains the deleted one. The scan goes on there, from the last ID that it gave.

### The first base is a witness

A gap with no spends before it is a loss only if its shard had a base by then. The first prune deleted that base, and so hid the loss. The first fix kept the bases of any subtree whose shard had such a gap. That missed three kinds, each shown by `TestAPruneLeavesAGapALoss`: a gap behind a mended run, which does not name it; one that is marked after the prune; and one that `spends-from.txt` excuses only for a while. A full search would have closed only the first.

| Option | Why not |
|---|---|
| Keep every first base | It may be the whole tree, if the archive was begun late |
| Keep only its last object | A recovery would take it for a damaged base |
| Note the round in `pruned.json` | Two prunes overwrite each other there |
| **An empty object, named by the subtree and the round** | Chosen. It is written and read back before the base goes, and the prune looks for no gaps |

## The alert

A timer that was never installed must alert too, so the prune cannot be the one to report. It writes the archive's last round when it finishes, and replicas publish the rounds since. That needs no clocks to agree, a pause does not count, and a new network has a day's grace.

## Figures

A year of 20 billion spends, to scale, with 20 in a run (`TestOverAYearAPrunedArchiveHoldsAtMost450BytesALeaf`):

| | Bytes a leaf |
|---|---|
| Daily bases, by calculation | 13,400 |
| Renewed by growth: 23 times | 600 |
| And pruned, just after a renewal | 374 |

Packing saves files and requests, and no bytes. A network with one spend in each run pays 180 bytes a leaf for headers.

An archive that the fifth release wrote was pruned by two processes at once, after four were killed. `archive check` and a new mirror then passed.

Left as they are: two prunes at once may both count an object, and a tool that copies the archive during a prune can miss a run and its pack. A prune that is killed in a folder can leave a `.tmp` file, which readers ignore.
