# Subtrees of 390 million leaves

## The problem

The tree has 256 subtrees at any size, so at 100 billion leaves each has 390M, in an arena of 1.5 GB. We knew that its 32-bit offsets would panic near 250 billion, and took the rest to be sound. To see, the storage benchmark learned to compute old leaves and not store them (`-unstored`). One such subtree then ran 560 rounds of 40,000, which is a whole lap of its outline, on three cores of a busy machine. Each column is one run.

| | Before | After |
|---|---|---|
| Slowest round, where most take 0.8 s | 3.98 s | 1.55 s |
| Peak memory of the process, for a tree of 1.7 GB | 5.6 GB | 2.2 GB |
| A start from the outline | 52 s, on one core | 5.9 s, and 14 core-seconds |
| Peak memory in that start | 6.7 GB | 1.9 GB |

With its leaves stored, a subtree of half the size at 6,000 a round gave 1,770 ms against 150 for the slowest round, and 36 s against 3.3 for the start.

Compaction copied the whole subtree twice, under its lock, and growth copied it once. A start did both many times.

## Zones

| Option | Verdict |
|---|---|
| Lists of free records, and no compaction | Buckets all grow together, so each size's peak would be kept for ever. Not built |
| An arena for each part of a subtree | It would also lift the ceiling, but every walk would have to change arenas on its way. Not built |
| **One arena, given out in blocks of 16 KiB to zones of up to 2 MiB** | No reader changes |

A zone is compacted by itself, and divided when it grows. It also reuses the records that it gives up. On Linux the arena grows by `mremap`, which copies nothing.

Part-filled blocks cost 1.4% more memory at 200M leaves, and 6% at 20M. In three alternating runs of `BenchmarkRound`, a fold took 395, 458 and 420 ns an insert before, and 398, 366 and 362 after. Forks and proofs were within the noise, though records are now laid out depth first.

## The start

The outline of those 413M leaves is 2.43 GB, which `dd` reads in 1.6 s. That is the roofline. These went in together, so only the last has a gain of its own measured:

- Patches are cut up by zone, so that all cores share one subtree.
- A patch for a place that the sweep has not reached is skipped, which is half of them. They used to build its nodes, for nothing.
- The paths to patched buckets are prefetched together.
- Twigs are made at once, so no compaction is needed at the end.
- Hashes are made in lanes, and only for the nodes that a patch has passed.
- An arena over 256 MiB asks for huge pages.
- Files are read past the page cache: 12.7, 14.3 and 14.4 core-seconds, against 15.1 to 19.1 in five runs without.

At 200M leaves in 256 subtrees a start fell from 13.6 core-seconds to 5.4.

So three cores are at 28% of the disk's speed, and it should take about ten to reach it. That was not run. Of 16 core-seconds in a profile, 5.1 applied patches, 3.5 waited for their paths, 2.0 read, 1.7 hashed, 1.6 compacted and 1.2 cut up patches. Nearly all that remains is the cache misses of ten million random changes. Only a faster sweep would lessen those, at 50 B more written for each insert.

Without an outline a subtree is still built on one core, in 70 s at this size. A shard of ten then reads as fast as a disk can give, but the repair of one subtree does not.

## Ceilings

| Found | Now |
|---|---|
| An arena's 4 GiB | The shard is *full* at 3.5 GiB. A fork, a load or a patch past the limit is an error. The stated limit is 200 billion, at which a test finds room in each kind of subtree |
| `init --leaves` stopped at 69 billion, and an import nowhere | Both at 200 billion |
| A genesis was read a 16-bit prefix at a time: 110 MB for each of eight fillers | 4,096 leaves at a time |
| A repair waited for the check of a whole subtree's leaves, which takes over a minute | The check ends early |

We read every 32-bit conversion of a count, an offset or a round, and the bounds on manifests, outlines, share files and proofs. None binds. A witness is never divided within a subtree, but would pass a message's 128 MiB only if a step of 200 ms put about 280,000 spends in one. Open files do not grow with the tree. Two costs do: past two billion leaves a proof needs two datagrams, and an audit reads the whole of each subtree that changed.
