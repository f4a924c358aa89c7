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

## Small things

- A page drops the ID bytes that its leaves share, and stores rounds as offsets of the least width. That gives 63 to 65 B a leaf. A fixed record would take 68, and three replicas of 290M would have had no room to spare.
- Memtables have no index. A read passes over a few thousand two-byte keys, and they are sorted only when flushed.
- In the simulation, opening a store, filling 256 subtrees, running 20 rounds and closing takes 1 ms (`BenchmarkTinyStore`).
