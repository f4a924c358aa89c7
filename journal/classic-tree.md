# The bucketed tree beside a classic one

## The question

The tree ends its paths in tagged buckets so that an insert seldom reads the disk. That is a new format with its own soundness argument, and is worth it only if a classic sparse Merkle tree, well built, falls far short. We aimed for ten times its inserts a second.

## Making the comparison fair

A naive classic tree would be easy to beat, so we gave it all that we could think of: compact paths, the top 22 or 23 levels in memory and never written, sorted batches, 64 subtrees at once, keys in path order, both child hashes in each node, Bloom filters, no write-ahead log, no witness, and a start with everything in Pebble's bottom level. A test checks its root against a naive one.

Its nodes still take 193 B a leaf. So we built a second kind that stores only the leaves, and hashes again the two dozen under a top node at each insert. It has the same root, and was faster.

All ran on the same rounds of 150,000, with `GOMAXPROCS=8`, under a 2 GiB cap that counts page cache. The machine was busy, at load averages of 9 to 66, though the classic trees' own waiting threads are much of that.

| Tree | Leaves | Rounds | Inserts/s | CPU an insert | Reads an insert | Bytes written an insert |
|---|---|---|---|---|---|---|
| Ours | 200M | 300 | 443,000 (371,000 in the worst 50 rounds) | 7.6 µs | 0.049 | 620, and 707 when steady |
| Classic, leaves only | 200M | 36 | 35,300 | 89 µs | 1.65 | 247, and rising |
| Ours | 100M | 150 | 502,000 | 6.7 µs | 0.049 | 618 |
| Classic, with nodes | 100M | 10 | 18,800 | 212 µs | 2.52 | 2,665, and 5,632 in the last round |

Ours is 12.6 times the better classic tree and 27 times the usual one. The classic runs are short, which flatters them: their reads an insert were still rising as Pebble's upper levels filled. With the disk to itself, 1.65 reads an insert would allow 43,600 a second, and the ratio would be 10. No tuning removes the one read an insert, and three replicas share the disk.

## What went wrong

- With a 768 MiB cache and 128 MiB memtables, both classic trees were killed at the cap. At 512 and 64 MiB the leaves-only one ran. The other was killed again, until `MALLOC_ARENA_MAX=2` reined in the C allocator under Pebble's cache. That setting may cost it some speed.
- The tree with nodes would need about 39 GB at 200M leaves, more than we had to spare, so it ran at 100M.
