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

## At the peak, with the first work on overload

2c02724 adds [catching up](catching-up.md), the gateway's new limit and [the clients' budget](client-load.md). [The manual](earlier-figures.md#against-the-fifth-release) has its runs on Zen 5. The servers took 18.0 and 18.2 cores at 150,000 a second, against 17.8 and 17.8, in the two pairs that kept up. In those pairs 90694c0 refused nothing, and 2c02724 refused 3 and 1,969 spends. The cause is not traced. The first suspect is the gateway's new limit, which acts when its cores are short.

On 32 Zen 3 cores, the host took so many cores from the first runs that only the last pair can be compared. The others are here to show that:

| Run, in order | Waited for the host, core-s | 80,000 a second | 10 s of failed certification: refused; back to 95% after |
|---|---|---|---|
| 90694c0 | 982 | 619,971 refused | 217,862; 19 s |
| 2c02724 | 745 | 353,917 refused | 125,036; 11 s |
| 90694c0 | 538 | 278,882 refused | 123,236; 14 s |
| 2c02724 | 33 | p99 1,308 ms, 167 refused | 49,672; 5 s |
| 90694c0 | 1 | p99 1,108 ms | 38,814; 6 s |
| 2c02724 | 1 | p99 1,106 ms | 42,563; 5 s |

The failure ran at 22,000 a second, with the servers on eight cores, certification at 1.5 s and a fifth of the clients impatient. Capacity was not measured, and that load used only two thirds of those cores. With that much room 90694c0 recovers too, so **these runs show no gain** on real processes. The comparison must be repeated at 0.8 of a measured capacity, on a steady host.
