# What a spend costs now

**The problem.** Timed batches, quiet links, cheaper checks and cheaper datagrams were each measured on four crowded cores, at low rates. The aims are for a whole machine. So e8a3555 was run against 90694c0 on 32 idle Zen 5 cores with IFMA, alternately, on a real disk with the archive on. Each cost is over 10 s, after 8 s of load. The commands are in `docs/reference/performance.md`.

| Servers' time | 90694c0 | e8a3555 | Ratios | Aim |
|---|---|---|---|---|
| One shard at 90,000 a second, µs | 141, 139, 149 | 129, 134, 140 | 0.91, 0.97, 0.94 | 0.65: **missed** |
| 24 shards, 12 gateways, at 30,000, cores | 25.6, 25.5, 25.5 | 15.0, 15.1, 15.4 | 0.58, 0.59, 0.60 | 0.35: **missed** |
| The same, idle | 15.2, 14.9, 14.8 | 2.74, 2.67, 2.79 | 0.18, 0.18, 0.19 | 0.2: met |

On 24 shards the release fills the machine, with a p99 of 2.6 s against 1.15, so its figure is the machine's limit, and not what it would take. The third one-shard run of e8a3555 had a profiler on for 3 s.

On 32 Zen 3 cores, with no IFMA, ae0847e took 223 µs against 274 at 60,000 a second: 0.81, where the aim is 0.75. That is the calmest of three pairs. The host took many cores from all six runs: the second pair gave 234 against 278, and in the first both builds refused spends.

At 150,000 a second neither build refused a spend in three runs, where 2c02724 had refused 125,784, 3 and 1,969. The p99 was 1,116, 1,124 and 1,449 ms, against 1,190, 1,188 and 1,155. The slow run is not explained.

## A wrong guess

Four cores at 20,000 a second had shown 0.79 for one shard, and we expected as much or better at a high rate. But most of what was removed is paid for each second or each entry: heartbeats, polls, marks and syncs. At 90,000 a second those were already small. Signature checks did get cheaper, and certifiers fell from 4.2 cores to 3.6. Replicas fell only from 5.2 to 5.0, and gateways stayed at 3.5. Some of the gain also pays for the safety that was added since the release, such as confirmations and the log's second copy.

## Where the time goes

7,632 samples of the servers, at 90,000 a second:

| | Share |
|---|---|
| The kernel | 27% |
| Go's runtime: copies, maps, channels and the heap | 17% |
| Hashing | 12% |
| Signatures | 11% |
| Walking the tree, and the leaf store | 9% |
| Gateways' own code, and WebSocket | 7% |
| Encryption | 3% |

Signatures are no longer the lever: free ones would save a ninth. The kernel and the runtime take four times as much. The largest single symbol is the kernel's `_raw_spin_unlock_irqrestore`, which probably stands for waking threads. Gateways take 39 µs a spend, against about 5 for their clients' sockets in the roofline, and their path for streams has not been changed. That is the place to start, with a measurement at this rate.

## After the work on gateways and trees

The same runs with 9f212ad, which has [shared readers of streams](the-cost-of-one-more-spend.md) and [quicker builds](replica-cycles.md):

| Servers' time | Ratios to 90694c0 | Aim |
|---|---|---|
| One shard at 90,000 a second | 0.81, 0.85, 0.74 | 0.65: **missed** |
| 24 shards at 30,000 | 0.51, 0.50, 0.53 | 0.35: **missed** |
| The same, idle | 0.204, 0.196, 0.204 | 0.2: **on the line**, where it was met |

On one shard, gateways fell from 39 µs to 29 and replicas from 55 to 47, and certifiers stayed near 39. About 22 µs must still go. Signatures and the seats' witness checks are now some 31 of the 115, and the rest of the profile is flat. The idle network rose from 2.7 cores to 3.2, and [is back at 2.8](threads-for-the-close.md).
