# What the fixes since the sixth release cost in speed

Nothing that this measurement can show. It is far below the peak, and uses streams, so it says little of single calls or their new HTTP/2 server.

`keelstone up` with its defaults and `bench --rate 30000 --duration 20s` shared 32 cores. The two commits ran in turn, three times each. Processor time is the whole machine's, with the start and `bench`, over 600,000 spends. No run had a spend refused, expired, unknown or wrong.

| Commit | Processor time a spend, µs | p99, ms |
|---|---|---|
| c3b7a17e | 351\*, 303, 292 | 1,062\*, 1,050, 1,050 |
| 23bfe263 | 319\*, 303, 308 | 1,057\*, 1,050, 1,052 |

\* The machine waited 12 and 2 s in all for its host's cores, against under 1 s in the other runs.

The runs differ by more than the 7% that [proofs for a dead shard](bugs/dead-shard-leaves-accepted-spend-unsettled.md) cost by themselves on four cores.
