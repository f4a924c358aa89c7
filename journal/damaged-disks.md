# Small damage must cost little

## The problem

A review wrote four tests, and all failed.

| Test | What happened |
|---|---|
| One bit flipped in the handover at round 40 of 788 | Opening the history cut it to round 39, durably |
| One sector gives `EIO` until it is written | The replica stopped at every start |
| One bit flipped in a recent round of a lone replica | It cut its history, and then asked only replicas for rounds that every certifier had |
| One sync of the history fails with `ENOSPC` | The store refused all further writes with that error, and the keeper took the error for a full disk and retried for ever |

The simulation had flipped bits and failed syncs, and found none of these. Healthy peers hid the cuts, it had no unreadable sectors, and its syncs failed with an error of its own that matched nothing.

## One rule for what a failure means

Every store already had a checksum and a way to mend what fails it. So `disk.Guard` turns an unreadable block into bytes that fail every checksum, and the stores mend it as before. The options were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Each store handles `EIO` | Five readers, and each would need its own test for a dead disk |
| Map `EIO` to `ErrCorrupt` | A cell is read in one call, so one bad sector would lose all four copies, and a certifier would forget its vote |
| Read a bad block as zeros | Zeros mean "never written". A cell would go back to its previous value, and the log would end there |
| Rewrite the block as soon as it fails | A passing fault would destroy sound data |
| **Retry block by block, and give a marked filler for those that still fail** | Damage costs 4 KiB, and a store can tell "unreadable" from "torn" where that matters |

**An outage is not damage.** If shared storage fails every read for a while, "mending" would reset the state of every node on it at once. A count of bad blocks does not prevent that, since the first few would already have been acted on. So a block is bad only if it fails before and after another block of the same file is read, with the page cache dropped. Otherwise the node stops. A file of one block has no other to compare, so its block counts as damaged. Only a very young history and the outline are that small.

**Writing a part of a bad block fails too,** because Linux must first read the page. The review's model of a disk did not have that, so `disk.Mem` now does, and the guard writes the whole block first. The first version filled that block with ones. The history's sweep then lost round 2 while it mended round 1: it had read round 2 from the sound sectors of the same block, and so had not fetched it. The guard now keeps every sector that it can read.

**A failed sync never looks like a full disk.** The log and the leaf store each hid the cause by hand, and the history had forgotten to. The guard now does it for every file. A spent quota, which had stopped the node, counts as a full disk.

None of this was tried on a real failing drive. The error numbers for direct reads, `ENODATA` and `EILSEQ`, are from memory of Linux's block layer.

## What the rule alone did not give

| File | What was still wrong | Change |
|---|---|---|
| A cell | With both copies of the newer value unreadable, it would return the older one, as after a torn write | That is now an error, and the loss is logged |
| `handovers`, `released` | One copy, in one block. A certifier without its handovers drops the votes of its epoch | Two copies, in separate blocks. The [review](reviews/damaged-disks.md) gave that a new version |
| The log | Both copies of a header share a sector, and the scan ended there, so every later entry was lost | The scan looks on. If exactly one entry is missing, the next record names its term, and a peer supplies it. The review limited this to an entry in the same term as the one before |
| The genesis share | A damaged header stopped the start | The replica copies those leaves from a peer |

An unreadable block in the log's last batch still ends the log there, like a torn write. That forgets no promise: the certifiers' mark keeps a short log from leading, as it does an old disk.

## The history never cuts

A record's size depends on the chain alone, so a later record stays where it is whatever happens to an earlier one. Opening now passes over damage by searching for the next record that has a good checksum, and nothing is truncated. A damaged page of the index is rebuilt the same way, by whoever reads it.

Passing over every gap would have been wrong. A power loss can tear round k of an append and keep k+1. It may be that no replica has stored k, and that only the sequencer's log has it. A replica that called k+1 its latest could not apply k, and so could never lead and announce k again. Stopping at every gap is wrong too: a lone replica would wait for an old round that it does not need, and that nobody has. So a gap with a sector of zeros in it counts as torn, and the history stops before it. The records beyond it stay, and come back when the gap is filled.

Three more changes keep the cost to one record:

- Every 16th round holds the start of the next 15 frontiers. If it is damaged, that comes from the round before it.
- While a handover is damaged, the replica takes the list of handovers from the certifiers, and works on.
- The store itself remembers each damaged round that it meets. Before, each reader had to report the error, and two did not. The keeper fetched one round at a time, and a round that nobody had would block all later ones; it now draws a damaged stretch at random.

Every replica now asks the certifiers and the archive once peers have failed for a second. That path existed, for restarted shards only.

One thing broke: the mirror had relied on the cut to fetch a damaged handover again, and stopped with "unknown epoch". It now mends such rounds from its archive when it starts.

A history of the first release that is damaged before its migration is still cut at the damage, with the old file kept beside it.

## Measured

| Sweep | Result |
|---|---|
| One bit in each of 12 chosen records, at 3 places, with and without the index | Each cost exactly one round, and the latest stayed |
| A bad sector at 8 places in the rounds, running or stopped | At most 7 rounds, which is what one block holds |
| Each kind of file of a replica and a certifier, at 8 offsets, running and stopped, with a bit and with a sector | Each node worked again with no operator |
| Each kind of change to each kind of file fails once: on an empty disk, at a start, and while running | `ENOSPC` and `EDQUOT`: 36 resumed and 64 stopped. `EIO`: 12 and 89. None hung, and each that stopped started again |
| 400 seeds of the simulation's theme 20, with 2,319 bouts of bad sectors and 1,932 syncs that found no room | None failed |

With the guard's rule for reads removed, or its rewriting of blocks, the theme's second seed fails. With a failed sync waited out again, its fourth does.
