# Against the seventh release, on a whole machine

**The problem.** Most gains since d23a4452 were measured one at a time, on a few crowded cores. The aims are for 32 cores, with the two programs run in turn. [The manual](../docs/reference/performance.md) has the commands and the results. This entry has what lies behind them.

All runs used 32 virtual Zen 3 cores, without IFMA. The host took 3 to 44 core-seconds from each batch of about 4,500.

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

[An earlier set](where-the-time-goes.md), at 20210e04, gave 0.65 for one shard and 0.73 for twelve. Today's are 0.67 and 0.75. Both differences are within the spread of three runs.
