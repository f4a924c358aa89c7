# Copying a shard of four billion leaves

## The roofline

Such a shard is 288 GB, in ten subtrees of 29 GB. At 10 Gbit/s that is 230 s. One core hashes 7.5M leaves a second, or 540 MB/s, so a subtree takes 53 s more to check. At 40,000 spends a second, the log gains 1 GiB in under three minutes.

We timed a `move` with 8M leaves in one subtree (576 MB), in memory-backed folders, with the whole network on three cores: `go run ./benchmarks/run -crowded 8000000 -up '--archive none --sites a,b,c,d' -rate 8000 -duration 12s move far-move load loaded-move`. Old and new ran alternately.

| Until ready | Before | After |
|---|---|---|
| Idle | 4.2, 4.1, 4.0 s | 2.4, 2.4, 1.9 s |
| Across 30 ms | 8.9, 9.1, 9.7 s | 4.9, 4.1, 4.2 s |
| Beside 8,000 spends a second | 9.1, 9.9, 9.3 s | 5.4, 5.9, 5.0 s |
| p99 meanwhile; 1.10 to 1.17 s with no move | 1.44, 1.36, 1.38 s | 1.34, 1.34, 1.23 s |

The leaves now stream in 1.1 s, near or far, which is 530 MB/s. Hashing takes 1.1 s. Across 30 ms, 1.4 s goes on the 255 empty subtrees. The delay is added above TCP, so the kernel's window was not in play: Linux's default send buffer of 4 MB would allow 133 MB/s.

## What changed

The table shows the first two together. The rest were found by reading, and matter only at sizes that were not run.

| Problem | Change |
|---|---|
| A page's answer gave the next page's start, so a subtree had one in flight | IDs are hashes, so the asker cuts ranges by the density that it has seen, and asks for twelve. A range that holds more stops short. A source that streams was rejected: it keeps a cursor, and no peer could take over |
| The leader served, and refused a ninth scan | Pages say whether their sender leads, and followers are preferred. Three scans run, and the rest queue |
| Six subtrees came side by side, and a crash or 8 s of silence forgot them all | The earliest gets the window, and the patience grows with its age |
| Hashing began after the last subtree | Each is hashed while the next comes |
| The leader kept 5 GiB of log during a copy, and cut that to 1 GiB two seconds after it. A copy of over three minutes would be made again and again | It keeps half as much as is free, or a million entries, until that follower has caught up. 600,000 spends were replayed within 1.9 s of a start |
| One damaged page made the replica hash every leaf | A repair starts from the outline, unless the same subtree fails twice |
| A new shard fetched 2M of the *network's* leaves at a time, each a pass over its parent's recent runs, or copied again if 64 rounds behind | It goes by its own share, with a hard bound on memory, and copies again only if that is less work |
| A page of old rounds could scan a whole subtree | It covers about 2M stored leaves |

## A source that is short of cores

On real machines, with sites 30 ms apart and 19,000 spends a second on the shard, a learner copied 250M leaves at a steady 0.47M a second. We first suspected the round trip. But twelve full pages are 28 MB in flight, and in simulation the fetcher takes 2.4M a second across 30 ms from a source that gives 2.5M. The machines' counters, over 228 s, in cores of four:

| | Busy | Idle | Taken by a neighbour |
|---|---|---|---|
| The source, a follower | 0.90 | 0.76 | 2.32 |
| The leader | 1.93 | 1.79 | 0.23 |
| The learner | 0.43 | 3.28 | 0.31 |

So the source got 28% of the time that it asked for. Its process used 0.24 cores more than before the copy, or about 0.6 µs a leaf. The counters do not say whether its scans or its socket waited most. The fetcher left a source only when that failed a request, so it never asked the leader.

A learner now takes each source's rate over 10 s. Under a million leaves a second it tries the others, and stays with a later one only if that is 1.5 times as fast, or fast enough. In simulated time, for 16.8M leaves (`TestALearnerLeavesASlowSourceOnlyForAFasterOne`):

| Follower and leader, M leaves a second | Before | After |
|---|---|---|
| 2.5 and 2.5 | 7.0 s | 7.0 s, none from the leader |
| 0.47 and 2.5 | 35.9 s | 15.4 s, of which the first 10 s find the follower slow |
| 0.47 and 0.5 | 35.9 s | 36.7 s, with one spell at the leader |

It has not been run on real machines, and what such a copy adds to the wait for spends at the leader is not measured. The leader paces it like any source. Asking both at once would be faster still, but every copy would then load the leader.

## Left

- A crash forgets the subtree that is coming: up to a minute at full speed.
- One subtree is hashed on one core, and filled by one job at a time.
- Only the leader keeps the longer log. If the lead moves late in a copy, the replica copies the difference, and hashes again.
