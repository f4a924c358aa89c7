# The log's files

## The problem

A replica syncs about 200 entries a second, of 100 to 250 KB each, on a disk that the leaf stores keep busy, under a memory cap that counts page cache. The log holds gigabytes, and must open in well under a second a gigabyte. A flipped bit must not cost more than the entry that it hit.

## How to write

We expected appending to be much slower than overwriting, since each sync must then commit the file's size and extents. A throwaway program wrote 160 KiB and synced, every 5 ms, 1,000 times each way in alternating runs, alone and beside a writer making and deleting files at about 300 MB/s. We ran it twice. The machine was busy throughout, with a load average of 28 to 78.

| Way | p50, ms | p99, ms | p50 beside the writer | p99 beside the writer |
|---|---|---|---|---|
| Append, buffered | 2.34, 0.69 | 27, 22 | 4.77, 2.04 | 22, 11 |
| Append, direct | 2.00, 0.81 | 28, 54 | 4.57, 1.93 | 25, 11 |
| Reserved with `fallocate`, direct | 2.65, 0.85 | 29, 52 | 4.63, 1.87 | 23, 10 |
| Zeroed first, buffered | 2.43, 0.62 | 27, 34 | 4.84, 1.57 | 22, 15 |
| Zeroed first, direct | 2.43, 0.51 | 36, 31 | 4.04, 1.70 | 20, 10 |

The guess was wrong, or at least not shown: the gain is 0.3 ms at best, and the tail belongs to the neighbours. This machine's ext4 turned out to have no journal, so the cost that we feared cannot arise on it. Most servers do have one, and we could not measure there.

We chose zeroed and direct at first, and later [gave up the zeros](#zeros-again). It is never clearly worse, and it takes no page cache at all. It doubles the bytes written until the log reaches its full length and segments start to be reused. Segments start at 1 MiB and double, so a quiet network pays almost nothing.

At first no segment was ever reused. The next one was prepared as soon as the last was taken, and a segment that died a moment later was deleted because a spare already existed. A test that counts file creations saw 150 where it allowed 2. Up to three dead segments are now kept.

## Zeros again

On twelve shards, a replica whose mean round was 11 MB wrote 100 MB in one. That was a new segment's 64 MiB of zeros on top of a large merge. With `benchmarks/storage -log` as one such shard:

| Way | The log's B an insert, first six minutes; later | Largest round with the store, over the median |
|---|---|---|
| Zeroed in one go (c6d4f36) | 380 to 570; 200 | 16, with the old store |
| Zeroed at the pace of use (9b2f697) | 400; 200 | 1.40 |
| Reserved with `fallocate`. Chosen | 200; 200 | 1.19 |

Pacing removes the bursts but not the step, seven minutes in, when segments begin to be reused. So we timed the syncs again, this time also on an ext4 that has a journal, in a loop device: 160 KiB and a sync, 600 times each way, three times in turn.

| File system | Zeroed: p50, p99 in ms | Reserved |
|---|---|---|
| No journal | 0.30 to 0.34, 0.52 to 0.62 | 0.36 to 0.37, 0.61 to 3.9 |
| Journal | 0.41 to 0.44, 0.73 to 0.81 | 0.98 to 1.10, 1.5 to 2.9 |

So the cost that we first feared is real, and is about 0.6 ms a sync. It is paid only for a log's first gigabyte, on a wait of over a second, and we took it for level writes.

## How to survive damage

Cutting the log at the first bad record is safe, because claims and marks already tolerate an old disk. But three replicas with one flipped bit each would then lose entries of which two good copies exist. To repair just one entry, a replica must still know which entry it is and where the next begins.

We considered, without building them, a table of headers at the front of each segment, which adds a second write to every sync, and scanning forward for the next good header, which cannot tell one lost record from several. Writing each 58-byte header twice in its block costs nothing, as records are padded to 4 KiB for direct writes anyway. It does not survive the loss of the whole block; that falls back to the cut.

Each header names the previous entry's term, and recovery applies a record only if it links. That one rule covers replaced tails, torn writes, lost blocks and files that return after a crash, with no truncation on disk.

Reused files are full of old records and of bytes that clients chose. A spend has 64 such bytes in a row, enough for a header. So each header holds a random salt from the file's name.

## How to read

Open reads one block an entry, 16 segments at a time: 235 to 260 ms for 8,192 entries (1 GiB). Data is checked when it is read.

Reading back made one call an entry at first, and fell to 122 MB/s while the disk was saturated, too near the 70 MB/s that a follower must outrun. Adjacent records are now read together. Alternately, at a load average near 45: 286 and 287 MB/s before, 760 and 1,006 after.

## Two tests that proved nothing

Of the bugs that we planted, two survived. Reusing a segment before the new start of the log was saved passed the crash-at-every-write test, because that test always ran the writer's job before the cleaner's, which is the harmless order. Ignoring the link passed the lost-block test, because its records all fell in one segment. Both tests now fail on those bugs.
