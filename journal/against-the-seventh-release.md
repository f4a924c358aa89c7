# Against the seventh release, on a whole machine

**The problem.** Most gains since d23a4452 were measured one at a time, on a few crowded cores. The aims are for 32 cores, with the two programs run in turn. [The manual](../docs/reference/performance.md) has the commands and the results. This entry has what lies behind them.

All runs used 32 virtual Zen 3 cores, without IFMA. In the runs for cost, the host took 3 to 44 core-seconds from each batch of about 4,500.

## Cost, at dec58b5a

| Cores: replicas, certifiers, gateways | d23a4452 | dec58b5a | dec58b5a, rounds of 250 ms |
|---|---|---|---|
| One shard at 90,000, first run | 6.77, 8.44, 3.63 | 4.50, 5.14, 2.73 | 5.05, 6.21, 2.99 |
| Second | 6.46, 6.90, 3.77 | 4.23, 4.76, 2.57 | 5.09, 5.84, 3.01 |
| Third | 6.27, 6.78, 3.64 | 4.15, 4.75, 2.55 | 5.30, 5.56, 3.19 |
| Twelve shards at 60,000, first run | 9.25, 7.49, 4.06 | 6.18, 4.72, 3.44 | |
| Second | 9.48, 6.79, 4.21 | 7.30, 5.16, 3.91 | |
| Third | 9.49, 6.70, 4.25 | 6.71, 4.94, 3.67 | |

A spend takes 128 µs on one shard. The floor of this protocol without IFMA is about 50: 22 for signatures, 10 for hashing, 4 for moving bytes, and 14 for storing, proofs and clients' sockets. So we are at 2.6 times the floor, where d23a4452 was at 2.6 times its own floor of 72. The gain came from doing less, and the overhead shrank only in step.

On twelve shards the bytes between nodes were 4,284, 4,363 and 4,304 a spend, against 7,764, 7,735 and 7,681. With rounds of 250 ms on one shard they were 5,029, 4,752 and 4,531.

[An earlier set](where-the-time-goes.md), at 20210e04, gave 0.65 for one shard and 0.73 for twelve. Today's are 0.67 and 0.75. Three runs on a shared host cannot tell whether the code or the machine made that difference.

## The stand-in, which this machine does not carry

The aim was 150,000 a second on 200M leaves for two minutes. We began at 125,000, at a8e32c1e, straight after `up`. Only 48,319 a second were certified. Of 15 million spends, the servers refused 1.9 million and **5.7 million ended unknown.** `slow-committee` followed on that network at 108,000. It rode out its first spell, then the lead moved twice, and 4.7 million were refused and 2.0 million unknown, of 13.1 million. A gateway reached 4.1 GiB, and `bench` ran 1.2 s late.

So we repeated it, and read the kernel's counts every 5 or 10 s. Each row is one run on a new network.

| Offered | Commit | Refused | Unknown | Disk busy after the first 10 s | Written, MB/s | Cores that the host took |
|---|---|--:|--:|---|---|---|
| 125,000 for 50 s | 957dbc49 | 2,890,173 | 3,850 | 93 to 100% | 220 to 730 | 1 to 5 |
| The same | d23a4452 | 1,793,443 | 6,697 | 68 to 99% | 240 to 600 | 1 to 2 |
| 100,000 for 120 s, after a sync and a rest | 957dbc49 | 2,361,137 | 2,147 | 91 to 100% | 340 to 820 | 0 to 1 |
| 70,000 for 120 s, likewise | fbef6b3e | 1,072,876 | 915,588 | 82 to 100% | 220 to 640 | 0 to 7 |

At 100,000 the machine used 19 to 25 cores, so the disk was the limit. The first pair does not rank the two programs, as the host took more from one. Free space fell by 150 to 200 MB a second, and stayed over 15 GB in these four.

**Our first guess for the unknown spends was a full disk. The last run refutes it.** It had 24 GB free, and refused nothing for 70 s, at a p99 of 1.2 to 2.9 s in each ten seconds' worst second. Then proofs fell to 35,000, none, 6,000 and 38,000 a second in four spans of ten seconds, while up to 23 cores were busy. The logs show four changes of leader. Like the first run, it had about 850 refusals for *no quorum*. The last ten seconds were served in full. We did not trace it, and did not run d23a4452 for as long, so we do not know whether it is new. No answer was wrong.

A run with the data in memory, to take the disk out, printed nothing within its four minutes. We did not find out why.

A lighter case passed, once, at fbef6b3e: 56,000 a second for 130 s on 100M leaves, with certification of 1.5 s, a fifth of the clients impatient, and three certifiers stopped three times for 2 s. None of 7.35 million spends was refused, expired or unknown.

## The top rate, on 4M leaves

| p99 of a rung of 12 s, ms | Rate | Three runs |
|---|--:|---|
| b192316 | 60,000 | 1,326, 1,234, 1,211 |
| | 80,000 | 3,512, 2,104, 1,500 |
| | 100,000 | 4,188, in the third only |
| fbef6b3e | 120,000 | 1,180, 1,124, 1,106 |
| | 140,000 | Endless, with 112,000 a second certified; 2,299; 1,172 |
| | 160,000 | 5,939, in the third only |

That is twice the rate. At 140,000 `bench` takes 8 cores, and the servers 17.

## Other paths, at a8e32c1e

The manual has both pairs. Beside those, with d23a4452 first:

| | d23a4452 | a8e32c1e |
|---|---|---|
| A stream's acceptance at 20,000 a second, p99, ms | 75, 87 | 597, 557 |
| `Submit` at 20,000 a second, p99, ms | 35, 35 | 87, 102 |
| The command `prove`, for one state, ms | 37, 42 | 44, 45 |
| The same for 64 | 44, 54 | 50, 58 |
| `Prove` of 64 by 64 callers, a second | 1,697, 1,551 | 1,602, 1,478 |
| Gateways' cores for 20,000 calls a second | 4.67, 4.74 | 4.01, 4.48 |
| Four simulated sites at 60,000 a second: µs a spend; p99, ms | 253; 1,321 | 158; 1,260 |

[Sending the oldest call first](no-slower-than-the-release.md#single-calls) did not close the gap in the p99 of calls, which is still 23 to 41 ms. So that queue was not its main cause.
