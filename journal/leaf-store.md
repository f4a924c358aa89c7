# The leaf store

## The problem

Three replicas share one disk that gives 72,000 random reads a second, at 22 µs of CPU each. Each takes 150,000 random leaves a second and reads several thousand buckets. The aims were at most 800 B written an insert at any size, no round over twice the median, about 150 MB of memory at 200M leaves, and at most 71 B a leaf on disk.

Figures come from `benchmarks/storage`, which takes them from the kernel's counts for the process. The machine was busy (load averages of 10 to 80 unless said), which blurs times but not bytes or reads.

## Pebble

We tuned it as we would for use: no write-ahead log, no compression, and the genesis ingested into the bottom level.

| Run, from 200M leaves | Bytes an insert | CPU an insert | Sorted runs |
|---|---|---|---|
| Flat out, 128 MiB memtables, rounds 1 to 50 | 117 | 1.8 µs | 6 |
| The same, rounds 351 to 400 | 518 | 5.1 µs | 18 |
| A round each 300 ms, 64 MiB memtables, rounds 1 to 200 | 485 | 4.7 µs | 12 to 16 |
| The same, rounds 301 to 600 | 1,170 to 1,250 | 10.5 µs | 7 to 11 |

The first run made Pebble look better than our store on bytes. It was running up a debt of compaction, and its middle levels were still filling. Given time it settles near 1,200 B, and a bucket takes 3.4 reads even after compactions end. Filters cannot help, because a bucket is a range. One round of the paced run took 7.6 s, though the busy machine may be to blame.

## Two runs or three

The plan was three sorted runs a partition and a memtable of 1/256 of the tree. But the disk is short of reads, not of bandwidth, so we asked how few runs could meet 800 B. With one, a leaf is written 64 times or more. With two, if a flush adds a fraction f and every k-th flush is a full merge, a leaf is written about (k − 1)/2 + 1/(kf) + 1 times. At 65 B a leaf that fits, with twice the memtable. We built both, and ran 600 rounds from 200M leaves.

| | Two runs, 1/128 | Three runs, 1/256 (commit d8bc486) |
|---|---|---|
| Bytes an insert, steady | 710 | 550 |
| Reads a bucket | 1.90 | 2.73 |
| Bytes read a bucket | 10.0 KB | 13.4 KB |
| Memory at 290M | 185 MB | 101 MB |
| Largest round over the median | 1.21 | 2.02 |

We chose two: 30% fewer reads and a simpler schedule, for 84 MB and 160 B. The three-run spread is probably our schedule's fault, as nothing staggered its middle merges after the genesis. If memory comes to bind before reads do, that is the version to finish.

The size of the memtable is the other handle. At 20M leaves, 1/64 wrote 493 B an insert and 1/128 wrote 710.

## Steady writes

After a genesis every partition is alike, so any rule of the form "merge when the delta is this big" fires for all of them at once. We use no thresholds. Each insert earns a fixed credit of base leaves to rewrite, spent on the partitions that have grown most, and flushes hold the memtables at their budget. The first cycle merges partitions that hardly need it, and that is what staggers them. Writes climb from about 440 B an insert to 710 over the first few hundred rounds, and never jump.

One guess was wrong. We took the cost to be the same at every size because the memtable is a fixed share. The first version, with a share of 1/112, wrote 590 B at 20M leaves and 660 B at 250M. The budget was checked only at the end of a round, and at 20M a round is as large as the whole budget, so the memtables were really much larger than we thought. Counting half of the next round against the budget made it 705 to 722 B from 20M to 357M. This made the small store write more, in return for the memory that it was meant to have.

## Light load

The log of spends is cut at the store's durable round, and memtables of 1.5 million leaves take days to fill at ten spends a second. Flushing on a timer would rewrite every delta, about a gigabyte at 200M leaves, each time round. Writing every leaf to a journal at once costs up to 65 B an insert at peak, where the log already has it.

So a leaf is journaled only if it is still in memory after 32 rounds. At peak on 200M leaves it has been flushed by then. At 10,000 inserts a round on 50M leaves the total is 758 B an insert, and at 10 a round on 100M it is 13 KB a round. The price is up to 40 rounds to replay at a restart. `LagRounds` changes that: at 20M leaves, a lag of one round cost about 15 B an insert.

That price was too high at peak, where a restart spent most of its time on those rounds. Large rounds are now journaled after 8: see [peak load](peak.md).

## One file, or a file for each run

We expected that making and deleting about 60 files a second, on a disk mounted with `discard`, would slow the syncs of the log and the certifiers. So runs are lists of reusable blocks in one file. To check, we timed a small synced write every 4 ms beside each (`-probe`; the file writer is in commit d8bc486), twice, at load averages near 10:

| Beside | p50, ms | p99, ms |
|---|---|---|
| Nothing | 0.80, 0.76 | 1.4, 1.4 |
| 64 files made, synced and deleted a second, 100 MB in all | 0.80, 0.93 | 1.4, 7.2 |
| The store, 98 MB a second | 0.82, 0.90 | 1.8, 6.8 |

There is no difference to see. This machine's ext4 has no journal, so the cost that we feared may not be able to arise here, and we could not measure on one that has. We kept the one file for what it does give: two syncs a commit, two descriptors, and one commit point with no stray files to clean up. It costs us copying: the files of a running store are not a backup.

Reuse brings its own danger. After a lost write, a block still holds some older run's pages, with good checksums. Each page's checksum is therefore seeded with its run and position.

## Level writes

"Steady writes" above was not enough. On twelve shards a replica's writes climbed from 484 to 728 B an insert in 20 minutes, and single rounds were eleven times the median. The benchmark had never shown it, because it held all 256 subtrees at 150,000 a round. Taught to be one shard (`-subtrees 21 -log`: 164M leaves, 12,300 a round), it showed four causes:

| Cause | Size |
|---|---|
| A merge was a whole partition | 12.5 MB, where a round's share of merging is 4.5 MB |
| Deltas start empty, so flushes start cheap | 408 B in the first minute and 690 in the twentieth. It settles near 775 only after 40 minutes |
| The journal was written at commits | Up to eight rounds' leaves at once, and 24 rounds' when the load crossed 32,768 a round |
| The log zeroed 64 MiB at a time | See [the log's files](log-files.md#zeros-again) |

All of these are 20 minutes of that shard:

| Option | B an insert, least and most in a minute | Largest round over the median | Memory | Disk, B a leaf |
|---|---|---|---|---|
| As it was (c6d4f36) | 408 to 696 | 8.4 | 116 MB | 65.3 |
| The same with partitions of 40,000 leaves (`-partition`) | 394 to 715 | 2.3 | 127 MB | 72.5 |
| Merges in pieces, and a level allowance. Chosen | 747 to 760 | 1.25 | 115 MB | 65.7 |
| The same, and a genesis written with staggered deltas (01846d4) | 748 to 803 | 1.34 | 115 MB | 65.7 |

Small partitions waste half a block in each run, and cannot go below one prefix, which is already 2 MB. A merge in pieces needed no new layout: the unfinished run is like a fill that is not committed. Its one hard part is the leaves that come meanwhile. They may be journaled before the merge ends, so the new partitions inherit that, and replay passes over what the merge took. That is why the format is version 2.

**A level start means writing early what could wait.** The first 20 minutes now write 755 B an insert where they wrote 575. Any flat schedule must, unless the settled cost falls, so the question was what those bytes should buy. The staggered genesis spends them on rewriting genesis leaves in deltas, which buys nothing, and it cannot help a store that exists. We expected it to be the flatter of the two. It was not; probably its even stagger is not the shape that the schedule settles into. Merging ahead keeps the deltas small: over 100 minutes, no span of five wrote more than 760 B, where the old schedule's settled ones wrote 761 to 778. The very first merges do rewrite a partition for a handful of new leaves, as they did before at half the rate.

Merges cannot simply take what flushes leave. Fewer merges make larger deltas, which make dearer flushes, so that rule runs away once it is a little short. Hence the debt that raises the allowance. With only that debt and no level, a scaled run at a share of 1/64 rose from 90 B to 875 before it came back to 520.

### Which memtable to flush

On four subtrees for 7,200 rounds, settled:

| Rule | B an insert | Reads a bucket |
|---|---|---|
| The fullest | 767 | 1.92 |
| At intervals that go with the square root of the delta | 734 | 1.99 |
| The same, but a first delta is priced as a mean one. Chosen | 750 | 1.91 |

The second gives a merged partition a delta again almost at once, and the disk is short of reads. Both square-root rules keep the journal longer, for 1% more disk.

### What went wrong on the way

- A merge that was hurried, because IDs were ground to its partition, was not charged for. The test of light load caught it at 8,219 B a round.
- Counting the allowance in leaves let minutes drift from 736 to 762 B, probably as rounds took more bytes on a page. It is now charged by the pages written. The manifest is left out, or an idle day would be a debt of gigabytes.
- With uneven traffic the largest round was 1.70 times the median. We blamed the flushes that a burst forces, and let them wait while memory allows: 1.77. Taking the typical round from 32 rounds, not 16, gave 1.49, so it was more likely bursts close together.
- The first test of level minutes was scaled down to partitions of 12,000 leaves, and failed at 692 to 745 B. There a run's part page and fences cost 40 B an insert, which the model leaves out. It now uses partitions of 49,000. A store whose partitions are that small for real drifts likewise.
- Of six bugs planted in the new paths, one passed the crash at every write: forgetting that carried leaves were journaled. The next commit had always journaled them again. It has a test of its own.

Light load pays for the level start too: 10 inserts a round on 100M leaves pass 18 KB a round to `write`, up from 13. By the kernel's count it is 43 KB, against 21 and 37 in two runs before.

## A crowded prefix

Scans gave a whole 16-bit prefix at a time, though nothing that loads a tree needed that. With 5 million IDs in one, a scan took 1,407 MB of heap. It now passes on the batches of its merge, and takes 7 MB. Backups and audits page by a whole ID.

A copy between replicas keeps its messages, which name a prefix and a number of leaves to skip, so that replicas of two releases can still repair each other. It holds only the part that it sends, 47 MB of heap for that prefix, but reads the skipped leaves each time: 10.4 s for the 39 parts. A whole ID in the request would cure that too. A genesis file is still read a prefix at a time, as its leaves are the operator's own.

## Small things

- A page drops the ID bytes that its leaves share, and stores rounds as offsets of the least width. That gives 63 to 65 B a leaf. A fixed record would take 68, and three replicas of 290M would have had no room to spare.
- Memtables have no index. A read passes over a few thousand two-byte keys, and they are sorted only when flushed.
- In the simulation, opening a store, filling 256 subtrees, running 20 rounds and closing takes 1 ms (`BenchmarkTinyStore`).
