# Old states

## The problem

With three times `bench`'s share of requests about old states, the replicas took twice the cores, the lead moved, and 5% of spends were refused. Lookups of old states stopped near 49,000 a second.

Unless a figure says otherwise, it is one run on a quiet 32-core Zen 3 with no IFMA, with the whole network and `bench` on it, 200M leaves, and 2 GiB a replica. That machine certifies about 105,000 spends a second at most, so the spends are scaled down and the reads are not. Every old state is drawn evenly from the whole tree, so no cache helps.

## The roofline

A proof needs the hash of every leaf in its bucket: about 45 leaves, or 3 KB. That is one read of 1.7 pages from the base run, and one page from the delta if that has any of them. Checking them against the chain is 90 hashes.

Random reads of 4 KiB from one file, by a small program, for a second each:

| Way | Zen 5: reads a second | Processor, µs a read | Zen 3: reads a second | µs |
|---|---|---|---|---|
| `pread`, direct, 48 or 64 threads | 49,000 | 48 | 110,000 | 27 |
| The same through the page cache | 48,000 | 52 | | |
| `io_submit`, one thread, 64 at a time | 90,000 | 8 | 124,000 | 5 |
| Three such threads | 86,000 | 12 | 143,000 | 6 |
| The same with 8 KiB | 70,000 | 12 | 126,000 | 6 |
| Three threads beside the writes of 80,000 spends a second: 4 KiB; 8 KiB | | | 73,000; 61,000 | 9 |

The three replicas share that disk. So beside spends it gives about 65,000 of our reads a second: 46,000 buckets at the 1.4 reads that one takes a minute after a genesis, and by calculation 35,000 at the settled 1.85. By estimate a lookup needs about 30 µs of a Zen 3: 10 to read, 9 to hash, and the rest to walk the tree and send.

## Why it cost so much

An old lookup took 145 µs of the replicas' time.

- **A sleeping thread for each read.** Most of a read's cost was putting a thread to sleep and waking it, and telling the virtual disk about one request at a time. A bucket's two reads came in turn, and a job's eight buckets too.
- **Every leaf was hashed twice,** once for the check and once for the proof, one bucket at a time, which leaves a chain nothing to share its lanes with.
- **Replays shared a queue with the reads ahead of a round.** When they filled it, new spends were refused, and the round read its buckets itself. It was then late, so the lead moved to a replica that did no better.
- **The leader gets all lookups for a third of each round,** until its followers have that round. It needs the reads in flight for the whole rate.

We had suspected reclaim inside the memory cap, and readahead. The file is direct, so there is neither.

## Changes

Cost is the replicas' processor time, less that of the same spends with no old lookups. Runs differ by about a tenth.

| Change | Gain |
|---|---|
| Up to 64 buckets in one batch: one `io_submit` for the bases and one for the deltas, chains in lanes, the proof's chain taken from the check, and memory reused. These were built and timed together | 145 to 72 µs at 20,000 a second. The reads alone account for about 30 |
| A delta is read only if the bucket still lacks leaves | Reads a bucket after the same load: 1.7 to 1.4. By calculation, 1.91 to 1.83 once settled |
| A memtable's keys lie together, not with each 64 leaves | Their scan fell from 4.0% of the replicas' time to 1.3%. The total did not move beyond the noise |
| Memory is searched once, and siblings are gathered only for a proof that is made | Not timed alone; about 8 µs in the profile. After it a lookup took 63 µs on average, at 40,000 a second |
| A queue each for rounds, spends and lookups, with a window that follows the disk | Below |

| Load | Before | After |
|---|---|---|
| 90,000 spends a second, bursts of twice that, 15,000 old lookups and 5,000 replays; 35 s | 10% refused, p50 2.5 s, two moves of the lead | None refused, p99 1,190 ms, no move |
| 60,000 spends with uploads, and 40,000 old lookups; 15 s | 30% of lookups refused, p50 1.6 s. Spends' p99 1,196 ms. Replicas 10.3 cores | None refused, lookups' p99 42 ms. Spends' p99 1,075 ms. 6.6 cores |

The second column also has other changes of the same days, and the first had a host that stole one or two cores.

The last runs were on one network, in this order:

| Load | Result |
|---|---|
| The first load above with 85,000 spends, for three minutes | p99 1,372, 1,326 and 1,119 ms by the minute, and no move. 0.03% of spends and 8% of old lookups were refused. The leader counted no shed spend, so the gateways probably refused them, in the bursts. We did not find out |
| 60,000 spends with uploads, and 30,000 old lookups; 25 s | None refused. p99 1,073 ms, and 36 ms for lookups. A bucket took 1.75 reads by now |
| 60,000 spends and 60,000 old lookups; 20 s | No spend refused, p99 1,152 ms. The disk gave 82,000 reads a second, and 45,600 lookups were answered. The rest were refused, and the median lookup took 0.9 s |

With 90,000 spends and frequent bursts, on a host that stole four cores, the machine was over its capacity: a fifth of the spends were refused, and the lead moved twice. So these loads leave it little slack.

## Reads must not delay spends

A fixed depth is wrong for some disk. Hundreds of reads in flight are needed here, and at 100 IOPS they would hold each sync for seconds. So each queue's window widens while its jobs are quick, and narrows when they are slow.

The first version gave all three queues the same limit, 20 ms. On a model of a full disk, a flood of lookups then narrowed the rounds' window as much as its own, and their queue filled (`TestLookupsGiveWayOnASharedDisk`). Now lookups narrow at 20 ms, spends' reads at 80, and rounds' at a second. Beside 65,000 old lookups, which fill both the disk and the processors, 70,000 spends had a p99 of 1,900, 2,227 and 1,746 ms with one limit, and 1,541, 1,398 and 1,270 with three, in turn. Both refused under 0.05% of spends, at the gateways. Those runs also had a fault, since mended, that allocated 7 KB for each lookup.

This replaces two rules: that lookups get one reader while spends are refused, and that a spend is refused if its bucket cannot be read ahead.

## Not done

- **io_uring.** Containers forbid it by default, and `io_submit` already reaches the disk's limit.
- **One read for a bucket.** The deltas' leaf hashes would take about 500 MB at 200M leaves.
- **Replays on followers.** 5,000 a second cost the leader about a third of a core, which does not pay for a second hop.
- **The later leaves of a proof are still hashed twice,** about 6 µs. Mending that needs another function in package `proof`.
- **Followers that apply a round at once,** to take lookups sooner. They would then work just when clients wait for proofs.
