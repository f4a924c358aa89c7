# Reading the archive back

## The problem

The archive was called *current* when its writes had been acknowledged. Nothing read it until a recovery did. Tests and scripts showed five ways in which that failed:

- A share was unmounted, and its mount point held a note. Runs went to the local disk, and vanished when the share came back.
- The newest run was lost. The leader went on from the end that it remembered.
- A leader's store had a wrong leaf under a good checksum, and its base had it too.
- A base had a flipped bit. `status` and a new mirror passed, and `recover` refused.
- Damage that the writing of a base met was retried for ever, and never repaired.

And at 150,000 spends a second, 78 subtrees got no new base in an hour. The lowest stale subtree went first, and was stale again before the high ones had a turn.

Other holes are as easy to list: a lifecycle rule, a truncated or empty object, an emptied bucket, an incomplete copy, a write that is acknowledged and dropped. A rule for each would miss the next one.

## The decision

One cursor reads a chain with the parsers that a recovery uses, and writes again what it cannot read. Four lanes run it at different distances from the newest round. The options below were weighed on paper, and only the chosen ones were built.

**Every replica reads, and not only the leader.** That triples the reading. But a leader may have been rebuilt without the log that a follower still has. And what a leader has checked is forgotten at each change of lead, unless it is kept in the archive, where an incomplete copy would carry it along.

**A run is read twice.** One reading at once would let the log go before a failover to an older copy shows. One reading after a minute would make `status` and the checkers a minute late. The first reading leaves out the spends, so the two cost 306 bytes a spend and not 468. A minute of log is 1.6 GB at peak, little more than the 1 GiB that was kept for peers anyway.

**The last run that was read is looked at again each time.** If it is gone, the archive may be an older copy, which has lost bases too. All that the replica knew is then dropped.

**The tree is compared by sums.** Running a recovery's `Source` over and over would need scratch space for every leaf since the bases, up to 36 GB. Instead the replica hashes its own subtree, requires the certified root, and compares sums of its leaves with the base's and the runs'. That needs no old roots, which the history does not keep, and it scrubs the replica's own store as well.

**Old rounds are skimmed from listings.** A year is 31 million objects: a week at 20 ms each. If `current` waited for that, it would never be shown. A run whose next round names another run needs no reading to show that the chain is unbroken, so a year takes 31,500 listings. The objects are read too, more slowly and from an arbitrary start.

**Only what cannot be read is replaced.** A run that no log reaches is left alone, and new bases cover it. Putting a gap marker there would be simpler for readers, but would block a copy that is still under way, or an operator's restore. A whole round that differs from the replica's is evidence of a fork. A gap marker is replaced, if a replica that was away still has its spends.

**An emptied place is an outage.** It looks just like an unmounted share, so only the operator labels it again. A replica rewrites a lost label only if the runs that it read a moment ago are still there.

## The gap

The log's hold gave way at 32 GiB, at a million entries, or with under 2 GiB of disk. Twenty minutes of outage at peak thus lost signed spends for good.

| Option | Loses | Costs |
|---|---|---|
| Give way, as before | Signed spends, and every later mirror's full check | Nothing at the time |
| Keep the log while the disk has room, then give way | The same, later | Disk |
| Never give way, and refuse spends when full | Nothing | An outage of the archive can become an outage of the shard |

The third was chosen. A refused spend can be sent again, and a lost signature cannot. It also needed the least code: the hold lost its exceptions, and a full disk already refuses spends. The alert pages after two minutes, and `archive stop` was already the way to give up. The log's index takes about 100 bytes an entry, so four million held entries refuse spends too.

The catch was a replica that alone cannot reach the archive: it would have filled its disk while the archive was fine. So replicas now tell each other how far they have read, and one that has been out of touch for a minute trims on their word. It does not do so otherwise, since a peer with a shorter log has checked less.

## What it costs

Processor time of one test process, three runs, with a folder on a 32-core machine whose load average was over 100:

| Work | Time |
|---|---|
| Reading a round of 150,000 spends back twice | 33 to 48 ms |
| Checking a base of 781,250 leaves, with the scan and hashing of the replica's own | 295 to 331 ns a leaf |

The rates and times in [the manual](../docs/design/archive.md#reading-back-and-repairing) are calculated from these and the constants. The effect on a spend's wait under load was not measured, nor was TLS to a real S3 server.

## What the simulation found

Its replicas already ran the real archiver: only the stand-in for `recover` writes from the model. Theme 18 gives them a store that deletes, empties, truncates and flips objects, drops writes, is unmounted and goes back, among splits, crashes and changes of leader.

Of the first 250 seeds, one failed, and it showed a wrong guess. The label's check was in the folder bucket and in the mending, and a writer that knew its chain's end was thought to need none: what it left in a wrong place would be harmless. In seed 18000000099 the leader left a run under the mount point, and later mended the real archive with the same run. At the next unmount it found "its" last run there, took the label for lost, and wrote one. The mount point was then called current. The label is now read before each run is written.

After that, 500 seeds of theme 18 passed, and 100 each of themes 11 and 13. Each fix was then taken out by itself (`test/planted/archive.go`):

| Taken out | First seed that failed |
|---|---|
| Mending a run | 18000000001 |
| Counting a round only once it is read back | 18000000004 |
| Reading the signed spends | 18000000002 |
| Reading the bases | 18000000004 |
| Holding the log | 18000000001 |
| The label's check before a run | 18000000099 |

Four more are caught by direct tests, since the theme has no wrong leaf under a good checksum and no large or old archive: the root check of a base, the comparison of runs with the tree, the sweep of old rounds, and the order of stale bases.
