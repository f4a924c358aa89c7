# Shards of four billion leaves

## The problem

Five years at 20 billion leaves a year make 100 billion, or 25 shards of 4 billion. The memtable stopped growing at 3 million leaves, so writes rose past 384M a shard. The aims were writes within 15% of those at 200M, no round over twice the median, and at most 4.5 B of memory a leaf. The tree's side is in [large subtrees](large-subtrees.md).

No disk here holds 4 billion leaves. Figures are from `benchmarks/storage`, in memory-backed files on a busy machine, so trust bytes and reads more than times.

## A larger memtable, or a third run

We built both. Each ran from 39M leaves to 55M, at 2,000 a round with every leaf journaled, which is more than a cycle of merges. A share of 1/1,333 is the old bound at 4 billion.

| | Memtable | B an insert, first and last quarter | Reads a bucket | Largest round over the median | Store's memory at 4 billion |
|---|---|---|---|---|---|
| As it was | 1/1,333 | 2,426, 2,446 | 1.96 | 1.19 | 0.5 GB |
| **Two runs** | **1/128** | **788, 800** | **1.88** | **1.82** | **2.6 GB** |
| Three runs | 1/1,333 | 1,106, 1,169 | 2.83 | 1.61 | 0.5 GB |
| Three runs | 1/512 | 808, 861 | 2.71 | 1.95 | 0.8 GB |

The third run is in the commit "Try a third run in each partition, with a quarter of the memtable". It does not make a fixed memtable enough: it too must grow with the store. It then saves 1.7 GB of a replica's 17, for 44% more reads. The disk's reads are what limits lookups of old states, so we kept two runs.

We had expected a large memtable to cost a long log. It does not, since a leaf is journaled within 32 rounds at any size. It costs a long journal, which a start reads: about 5 GB at 4 billion, against a quarter of that. Blocks are now read eight at a time, while the memtables are filled from those before. A memtable of 11 million came back in 1.1 s.

Under a memory cap the memtable still gives way to the tree. There the third run would have been better, as its writes rise with the cube root of the shortfall, and ours with the square root.

## What the constant hid

Deleting the bound would have passed a scaled test, and failed at full size. These were found by arithmetic:

| At 4 billion of 100 billion | Change |
|---|---|
| The manifest named a million blocks, in four copies: about 14 MB a commit, or 350 B an insert at 40,000 a second | A run lists its blocks beside its fences, and the manifest names only the last. With 20,000 partitions that leaves about 5 MB |
| | Partitions grow to four times the size in a large store: 1.65 MB |
| A 16-bit prefix has 1.5M leaves, and could not be divided | Prefixes have 24 bits |
| A flush was written whole: 17 MB, where a round of 6,000 writes 4.5 | Flushes go in pieces, as merges do |
| The planner worked out two scores for each comparison of its sorts | It scores each partition once |
| A memtable's two-byte keys had eight useful bits | They are relative to the partition |
| The collector allowed as much garbage as live heap: 2.6 GB more. Under a cap, a large memtable looked like strain | The store's memory earns no room, and counts half towards the margin |

A log of the manifest's changes would have been smaller still. It would have needed its own copies and parity, for damage to go on costing nothing, and each partition's round changes at every commit anyway.

Lists in runs have one price. If a run's index cannot be read, nobody knows which blocks are its own, and they may be the only copy. So the store then reuses no block that seemed free when it opened, until that subtree is replaced.

## Figures

With the tree and its outline, on about 200M leaves each time:

| Subtrees, of a network of | Inserts a round | B an insert | Largest round over the median | Memory, B a leaf |
|---|---|---|---|---|
| 256 of 200M, before | 40,000 | 851 | 1.06 | 4.19 |
| 256 of 200M | 40,000 | 845 | 1.05 | 4.24 |
| 2 of 25 billion | 10,000 | 853 | 1.15 | 4.45 |
| 2 of 25 billion | 1,170 | 876 | 1.70 | 4.42 |
| 1 of 50 billion, before | 6,000 | 864 | 1.46 | 4.62 |
| 1 of 50 billion | 6,000 | 861 | 1.30 | 4.72 |

A subtree's bytes a leaf rise and fall as its buckets split and fill, and four neighbours even that out. At these sizes, as at 100 billion, subtree 0 is near its worst. So a shard of only that subtree misses the 4.5 B. The process takes about 60 MB more than these counts, or 160 with 256 subtrees.

Scaled down 500 times, 200M leaves wrote 725 to 777 B an insert, and 4 billion 784 to 802.

## At full size

With 797M leaves of a tree of 100 billion, an insert wrote 872 B, which is 2% more than at 200M. It crept from 868 to 876 over 1,600 rounds. The tree and the store held 4.40 B a leaf. The benchmark's whole process held 4.53, just over the aim of 4.5, and a real replica of 756M leaves reported 4.12 to 4.19 before its memtable had filled.
