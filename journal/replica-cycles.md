# What replicas and seats do for each spend

**Decision.** A replica writes a witness in one walk of the tree, and loads each part of the tree just before it uses it. That saves a shard's three replicas about 6 µs a spend on two billion leaves, and 1.5 to 2 on twenty million. The other changes save garbage, and little time. **Together they do not bring one shard to 0.65 of the fifth release.**

Figures are from three virtual cores of a Zen 5 whose other 29 were busy.

## The problem

On twelve shards, with two billion leaves and a machine for each node, replicas took 105 µs a spend and seats 51. Profiles of all 43 gave:

| Share of the time | Replicas | Seats |
|---|---|---|
| Building the tree, or checking its witnesses | 18% | 30% |
| Folding rounds into the base | 8% | |
| Proofs, and the reads for them | 16% | |
| Owners' signatures | 9% | 37% |
| Links to other nodes | 20% | 15% |
| The loop, and Go's scheduler | 16% | 11% |

In the tree, the first instruction to touch each record was among the dearest, though every path had been prefetched. A follower adds 600 leaves to a subtree at once, and their paths were all loaded before the first was used. By estimate that is over a megabyte, and so more than the second-level cache.

## One walk

A build used to find each leaf's bucket, read those that must be opened, and then walk the same paths for the witness. But a bucket's count gives the size of its leaves. So the walk now leaves room for them, and they are filled in after the read, with no lock held. If the read shows that a state is already spent, which is rare, the witness is written again.

The walk prefetches once it has reached a node with at most 64 leaves, and passes each node once. A fold prefetches one zone at a time. Overlays, which are small and read out of order, are loaded from end to end. These parts were not timed apart.

    go test -run '^$' -bench Round$ -cpu 1 -benchtime 8x ./internal/store/tree -steps 0.3,0.3,0.2,0.12,0.08 -inserts 90000
    go test -run '^$' -bench Round$ -cpu 1 -benchtime 120x ./internal/store/tree -steps 0.3,0.3,0.2,0.12,0.08 -inserts 2350 -leaves 2000000000 -prefix 6

The second is a 64th of the large network. The versions ran at the same time, and changed cores between runs. A seat's check did not change, so it shows the noise.

| ns an insert, in three runs | 20M, before | After | 2 billion, before | After |
|---|---|---|---|---|
| A leader's build, in five steps | 3,569; 3,539; 3,499 | 3,030; 3,123; 3,186 | 5,293; 5,577; 5,485 | 4,566; 4,839; 4,886 |
| A follower's, in one | 2,208; 2,291; 2,212 | 1,915; 1,917; 1,896 | 6,524; 6,626; 6,236 | 4,263; 4,561; 4,702 |
| A fold, with its patches | 504; 541; 497 | 415; 413; 375 | 1,708; 1,593; 1,454 | 924; 1,045; 1,094 |
| A proof | 2,182; 2,222; 2,164 | 2,133; 2,269; 2,306 | 2,363; 2,546; 2,437 | 2,262; 2,404; 2,398 |
| A seat's check | 1,151; 1,150; 1,103 | 1,126; 1,136; 1,176 | 1,565; 1,641; 1,617 | 1,516; 1,569; 1,552 |

The new prefetching alone made proofs about 5% slower on the small tree, and 13% on the large. A proof now takes its bucket from the walk that lists its siblings, which won that back.

## A whole network

One shard of 20M leaves at 12,000 a second, sharing the three cores with `bench`, while the archive's first base was written. The parts are from `perf`, without page faults.

| µs a spend, in three alternating runs | Before | After |
|---|---|---|
| Three replicas' builds | 12.3; 11.3; 11.8 | 10.4; 10.5; 11.0 |
| Their folds | 3.5; 3.3; 3.4 | 2.5; 2.5; 2.5 |
| Their tables of passes, which now read 32 rows before changing any | 0.51; 0.52; 0.55 | 0.33; 0.35; 0.38 |
| Followers' checks of the base | 13.7; 11.8; 11.0 | 14.8; 14.0; 13.2 |
| All servers | 188; 191; 192 | 188; 194; 193 |

**The total shows no gain.** The checks of the base rose by as much as the rest fell, though their code is the same. The leader may have written more of the base in those seconds, but that was not counted.

Two changes save garbage, and no time that could be measured. Each has one run before and two after, at 10,000 a second:

| Allocated, KB a spend | Before | After |
|---|---|---|
| Seven seats, which no longer copy payloads, and reuse the buffer for kept spends | 10.2 | 8.7; 9.1 |
| A leader that is writing a base, whose buffer now grows fourfold at a time | 23.6 | 14.1; 15.5 |

## What did not help

| Trial | Result |
|---|---|
| Huge pages for subtrees of 27 MB | A fifth off the old fold, and within the noise after the new prefetching |
| Real loads in place of prefetches, in case the processor drops those | None on the large tree. On the small one it read past an arena's end |
| Prefetching to the second-level cache | Up to 8% slower in a build |
| 16, 64, 320 or 640 addresses in one call | 16 is slower on the large tree, and 640 folds the small one a third more slowly. It is 64 |
| 32 paths in step, not 64; 14,000 hashes in a seat's plan, not 6,000 | None |
| A walk with no branch on the side, for nodes with one new leaf | About 4% of a check on the large tree, and none on the small. Not worth a second path through the verifier |

## Wrong guesses

- I expected mispredicted branches to be much of a seat's walk. Hashing is 57% of a check, and the rest is spread evenly.
- Page faults took about 5 µs a spend in the first 30 s of a load, so I suspected that the collector gave back memory which it then needed. After 35 s, on a smaller tree, they took 0.8. The heaps had only been growing.

## What is left

A measurement in a network's first minute includes those page faults, and about 0.4 cores for writing and checking the first base. That alone is 4 µs a spend at 90,000 a second.

The largest lasting costs are the signatures on ten nodes, about 20 µs, and the seats' witnesses, about 11. Most of each is in the vector kernels. They fall much further only with fewer checks.
