# A split's subtree roots are kept for ever

**Problem.** An old shard keeps the range that it gave away, as of the split's round, until most new replicas have it. Only the last 131,072 changing rounds kept their subtree roots. After that, a peer's copy of the range [was taken unchecked](bugs/leaves-of-a-thin-round-are-merged-unchecked.md), and a test showed a forged leaf kept. Refusing such a copy had been tried, and a rebuilt replica then never loaded.

**Design.** The history writes the roots of each round whose cut adds a shard to `roots.splits`, before the round itself. The slots are like the ring's, and need no checksum, as the header says what they hash to. Shards are never merged, so the count of shards in the cut names the slot: 8 KiB a split, and 2 MiB at most. `Get` falls back on that slot, so peers, backups and the archive's writer pass the roots on with no change of protocol. The earlier guess, that a fix must change a format and the protocol, was wrong.

A start finds each split by bisection, about 27 reads for a history of years, and copies from the ring whatever the file lacks. That pins an earlier release's splits, and mends a damaged slot while the ring has it.

**If the round still comes thin,** the replica loads without the range, logs that, works, and is not ready. It asks peers, certifiers and the archive for the round as it does for a damaged one, and copies the range once it has the roots. Not being ready is what keeps an operator from rebuilding each old replica in turn and losing the last copies.

| Option | Why not |
|---|---|
| Keep the roots only until the range is released | A replica with an old disk does not know of the release, and the saving is 8 KiB |
| Seek the roots of every split that lacks them | A network that split days before its upgrade has them nowhere, and would ask for ever. They are sought only while the range is not released |
| Put the roots in the round's record | A record's size must follow from the chain alone, so that a peer's copy can replace it in place. Earlier releases' records have no room |

**Cost.** One sync for each split, and one more 8-byte read for each thin round that is read.

**A wrong guess in testing.** The first test of a rebuilt replica thinned only its peers' answers. The replica had the roots within seconds all the same, from the certifiers' last 4,096 rounds.

**Left.** Roots that were overwritten before the upgrade are gone, unless the archive has them. A shard that is not born yet still takes a thin round's leaves on trust until the next round with roots checks them all. It proves nothing meanwhile, and the old shard still owns them.
