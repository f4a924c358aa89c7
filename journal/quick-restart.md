# A quick restart

## The problem

A start read and hashed every leaf, 13 GB at 200M, and then replayed up to ten rounds. With all three replicas killed on one disk, the released program certified nothing for 44.5 s, of which loading was 26. One killed replica was ready after 31.3 s. The aims were 8 s and 10 s, with level writes and no stored byte trusted.

Memory needs only each bucket's tags and chain: 550 MB. Those can be checked without the leaves, by hashing them up to the certified root.

## Options

All but the last were rejected on arithmetic, and not built.

| Option | Cost |
|---|---|
| An image of the tree every 10 s | 366 B an insert of writes |
| An image a minute, and then insert the leaves that are newer | The store keeps leaves by ID, so finding them reads 2.7 GB. Four million inserts also open buckets: 195,000 random reads a replica |
| A log of changed buckets, and a whole image of each subtree in turn | A subtree of a 2-billion-leaf tree is 22 MB, twice what its shard writes in a round |
| **A log of changed buckets, and a sweep that may stop at any bucket** | About 90 B an insert, in step with the inserts. A start reads 0.55 to 1.1 GB in order |

The sweep and the rounds use one format, so there is one way to apply a batch, and no image to keep consistent: a bucket's tail is skipped until the sweep has given that bucket. The hash at the end decides. So the outline needs no repair, no place in backups, and no order with the leaf store's commit beyond being written first.

A start cuts the files off at its round. We first thought of keeping the later rounds and skipping them when they came again, but a node in a crash loop would then fill its disk.

## What a start no longer checks

The old start was also the only scrub. A bucket is checked whenever it is read, so no answer depends on that, but damage should be found while peers have a good copy. The same check now runs after the start. Leaves that were copied from a peer are still checked before it, so a replica on an old disk is no quicker than it was.

## Figures

The machine was shared, and never quiet. In every run, old or new, the network was refusing spends before the kill. All but the first two runs had a raised scheduling priority. Each had 150,000/s offered and a 2 GiB cap.

| Program | Leaves | Load average | Tree loaded | All killed, to a new spend's proof | One killed, to ready | Writes: B an insert, and largest round over the median |
|---|---|---|---|---|---|---|
| Released | 200M | 100 to 260 | 26 to 27 s | 44.5 s | 31.3 s | 947, 1.37 |
| Outline | 200M | 70 to 140 | 3.2 to 4.8 s | Not measured; all were ready at 8.0 s | 9.9 s | Nine tenths of the spends were refused |
| Outline | 200M | 170 to 490 | 2.2 to 2.8 s | 8.2 s | 22.5 s | 973, 1.74 |
| Outline | 200M | 80 to 105 | 2.1 to 2.7 s | 8.8 s | 19.3 s | 1,033, 1.06 |
| And a lag of two rounds | 200M | 125 to 150 | 2.4 to 2.8 s | 13.2 s; rounds resumed at 6.0 s | 11.0 s | 1,031, 1.23 |
| The same | 200M | 50 to 190 | 2.8 to 4.2 s | 9.6 s; rounds resumed by 6.3 s | 14.5 s | 1,082, 1.23 |
| The same | 140M | 130 to 225 | 1.6 to 2.2 s | 5.6 s | 6.5 s | 871, 1.35 |

We expected the load to be the whole of it. With the outline, replay was the larger part: ten rounds at 0.3 s each, and a lone replica must also overtake the rounds that come meanwhile. So at peak the store now journals a leaf after two rounds, not eight.

What is left at 200M is about 1.3 s to open the log and the store, 2.5 s to load, 1.3 s to replay and a round. Loading takes 7 core-seconds: 3.8 to apply patches, mostly cache misses, 2.0 to hash and 0.9 to compact. A new spend then took 3 to 7 s, on a network that was overloaded by those that had waited. Both aims are missed at 200M on this machine, and no run was made on a quiet one.
