# What closing the losses cost

The question: do confirmations, the log's second copy, the count of intact seats and the clients' guards slow the main job?

90694c0 and 67a2556 ran in turn, three times each, on 32 Zen 3 cores (AVX2 only) that ran nothing else. 67a2556 has those fixes, and none of the work on overload.

    go run ./benchmarks/run -seed 1 -up '--leaves 20000000 --gateways 3 --memory-cap 2GiB' -rate 60000 -duration 30s load lookups

| | 90694c0 | 67a2556 |
|---|---|---|
| Spends' p99, ms, with none refused | 1,311, 1,093, 1,091 | 1,093, 1,091, 1,101 |
| Servers' cores | 16.9, 15.5, 15.3 | 15.5, 15.6, 15.9 |
| Lookups' p99 under that load, ms | 243, 29, 29 | 52, 54, 53 |
| One *unspent* lookup alone: p99, ms | 22, 22, 22 | 28, 32, 33 |
| *Unspent* lookups a second on streams, thousands | 214, 201, 201 | 167, 167, 170 |
| Recent *spent* lookups a second on streams, thousands | 358, 371, 371 | 356, 354, 356 |

The host took cores from the first run of 90694c0, so go by the other two. No answer was wrong.

Spends cost about 2% more processor time, which is within the spread, and wait no longer. The price falls on *unspent*: 24 ms more at the p99 under load, and a sixth of the top rate. It now takes a survey of the seats' marks, for `pending`, and then a signed poll. These runs do not separate the two. [Confirmations](confirmed-lookups.md) and [`pending`](pending-from-the-marks.md) each have their own counts. Gathering lookups so that they share both is the way to win it back.
