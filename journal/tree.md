# The tree in memory

All figures are from `BenchmarkRound` at 200M leaves and 150,000 inserts a round, on 6 cores of a 2.3 GHz Xeon, as processor time an insert. The machine was shared, with a load average between 7 and 57. The checker, whose code hardly changed, measured 1.18 to 1.31 µs across those runs, so a difference under a tenth means nothing. Hashing is in [tree-hashing.md](tree-hashing.md), and the formats in [tree-witnesses.md](tree-witnesses.md).

## The problem

A replica has 2 GiB for everything, and should hold 400M leaves. It needs up to three speculative rounds on top, proofs that never show one, and about 3 µs an insert.

## One arena a subtree

Each of the 256 subtrees is one byte array outside Go's heap: 40-byte nodes, and buckets rounded up to 16 bytes. A bucket that outgrows its record moves to the end. A subtree is compacted when 2.3% to 5.4% of it is garbage; the threshold differs by subtree so that they do not all compact in one round. It measures 744 MiB loaded and 771 after 20 rounds, and 1,488 and 1,536 at 400M.

Two other layouts were rejected on arithmetic, and not built. Slots of full capacity need no compaction, but are about 69% full: 1,735 MiB at 400M. Packing each 16-bit prefix exactly is smallest, but 150,000 inserts touch nine prefixes in ten, so each round would move nearly the whole tree.

## Overlays by position, and a base that knows only its root

An overlay is a trie of the changed records, in which an unchanged child is *absent*, not a pointer into the base. A reader looks in each layer at the same position. Folding and compaction can therefore move anything without telling the overlays.

The base of a subtree does not record its round. A reader starts from the root that it wants and steps back through the changes that it holds until it meets the base's hash. If it never does, the answer is "stale" or "damaged". That one comparison covers a snapshot that was folded over, an abandoned round with the same number as its replacement, and a subtree reloaded or dropped under a running tree. We had begun with round numbers, and each of those cases needed its own rule.

## Memory latency, not hashing, was the wall

We expected a proof to take 1 µs. It took 3.9, and a `Peek`, which hashes nothing, 1.6. The profile put nearly all of it on the loads along the path: about ten misses, each waiting for the last.

| Version | Fork | Fold | Prove |
|---|---|---|---|
| Depth-first layout, one path at a time (6ec296d with 9ba72b7) | 3.19 | 0.88 | 3.88 |
| The same with transparent huge pages (576 MiB of them granted) | 3.28 | 0.88 | 3.85 |
| 64 paths walked in step first, with plain loads (4cee982) | 2.79 | 0.79 | 2.77 |
| And records laid out level by level | 2.99 | 0.72 | 2.69 |
| And the loads issued from a loop of their own (a7e6079) | 2.67 to 2.93 | 0.73 | 2.22 |
| Offsets in place of pointers, and smaller overlays (fe3b5b6) | 2.83 | 0.80 | 2.93 |
| **The prefetch instruction (6c3b165)** | **2.63** | **0.58** | **2.18** |

Huge pages were our first guess and did nothing. The level-by-level layout is within the noise; we kept it as it is no more code. Walking in step is what worked: `Peek` fell to 0.5 µs. Proofs still miss the 1 µs aim by a factor of two, and Fork with Fold is 3.2 µs against an aim of 3.

## What the benchmark hid

The first full run under the cap, with 100M leaves, killed the leader for memory. The benchmark has a large heap and rarely collects. A capped leader collects several times a round, and its profiles showed what that changes:

- The prefetcher built lists of pointers. With write barriers on, it took 21% of the leader's processor time. It now holds offsets and bare addresses.
- `sync.Pool` drops what two collections pass over, so scratch memory was allocated again and again: about 1 GB of the 7.4 GB in the allocation profile. It now lives in short lists that the collector leaves alone, and each subtree keeps its last folded arena for its next change.
- Witness parts were allocated from an estimate and then grown. They are now cut at 512 KiB and copied out at their exact size.
- An overlay held every tag of each changed bucket. It now holds only the added ones, and takes 265 bytes an insert.

Fork's allocation in the benchmark fell from 596 to 486 bytes an insert. The witness is 352 of them, and 108 are kept for proofs.

## Recent proofs and the cache

For five rounds we keep each new leaf and the chain before it. A split changes those chains, so the splitting round records new ones for the recent leaves that it moves.

A cache entry is "all the leaves under this prefix up to some certified round", which no later round can make false. To open a bucket we filter the nearest entry above it, add the recent and speculative rounds, and count. Every leaf gathered is truly in the bucket, so the right count is the right set, with no hashing and no invalidation.

We first relied on that cache for leaves whose tag clashes with an old one, whose proofs start at the old leaf. The property test found recent leaves that needed a read, in every shape. A round now keeps its clashing buckets itself, up to 4.5 MiB. Beyond that, which takes ground IDs, such a proof may need a read.

Reads for proofs of old states are not cached. At 4,500 a second they would push out the buckets warmed for the next round.

## Do the tests notice a missing rule?

We removed ten rules, one at a time: four checks on shown leaves, the round range, opening on a clash, both of Fork's damage checks, the moved chains, and the cache's round filter. Each fails a test. The test for the last was written when we drew up this list.
