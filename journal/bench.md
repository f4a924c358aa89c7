# A load generator that is cheap, and cannot flatter

## The problem

`bench` shares 32 cores with the system that it measures, and the budget for everything is 210 µs a spend. It must also not hide what it is there to find: a closed loop stops sending during a stall, and a generator that reuses keys or states lets the servers cache.

## Signing

`go test ./internal/ops/bench -bench Sign`, on a Xeon at 2.3 GHz with load average 3:

| Way | µs a spend | Cores at 150,000/s |
|---|---|---|
| Standard library, one owner | 24.5 | 3.7 |
| Standard library, a new owner each time | 49.3 | 7.4 |
| **Stepped keys and nonces, a new owner each time** | **1.7** | **0.26** |

Signing ahead would take 14.6 GB for ten minutes. Instead each key and nonce is the last plus a fixed step: one point addition, with one field inversion for 256. A verifier sees ordinary, distinct signatures, and the standard library accepts them. That made it affordable to give four spends in five a new owner, so no server gains from caching keys.

## Counting

- A Poisson process conditioned on its total gives random times and exactly rate × duration spends, so runs compare directly.
- Percentiles are ranked among all the spends *offered*. One with no proof is simply missing from the histogram, and a rank that falls there is `null`.
- `rate` divides by the span of the answers when that is longer than the run. Otherwise a network that falls behind would be credited for the backlog that it cleared afterwards.
- We wrote the histogram instead of using HdrHistogram, whose Go version needs a lock: a round's answers arrive on every core within a fraction of a second. There is one for each second, so machines and windows add up exactly.

## Hostile spends

Our first estimate priced a hit on a full bucket at 19 hashes, but that assumes a current copy of the tree. At peak each bucket gets an insert about every 30 s, so a list ground beforehand is soon stale. `bench` learns full buckets from its own proofs and aims at all of them at once. That limits the supply: at 5,000 spends a second on 2 million leaves, 219 of 1,667 found no target, and the report counts them. Tags do not go stale, so clashes are ground ahead, against the generated leaves.

## What it costs

100,000 spends a second on 4,000 streams, with about 20 cores busy: 4.2 cores, with a send lag of 3.8 ms at p99. We had expected signing and verifying to lead. They do not:

| Part | Share of CPU |
|---|---|
| Writing to sockets, one small message a request | 29% |
| Go's scheduler, waking and parking threads | 25% |
| Reading and judging answers (verifying proofs is 10%) | 24% |
| Pacing and queueing | 9% |
| Planning and signing | 7% |

Sending in batches would remove most of the first two, but each terminal really does send alone, and the gateway should pay for that. We tried fewer threads and longer naps, for 8 s each. Other work took the load average from 55 to 99 meanwhile, so only the first pair of rows is a fair comparison:

| GOMAXPROCS | Shortest nap | Cores | Send lag p99 |
|---|---|---|---|
| 32 | 0.25 ms | 4.26 | 4.7 ms |
| 16 | 0.25 ms | 3.56 | 4.6 ms |
| 8 | 0.25 ms | 2.78 | 252 ms |
| 32 | 1 ms | 3.71 | 113 ms |
| 8 | 1 ms | 2.60 | 1,119 ms |
| 32 | 2 ms | 2.83 | 275 ms |
| 8 | 2 ms | 2.45 | 243 ms |

We kept the nap, and left the threads to the environment: half of them is right beside the system, and wrong on a machine of its own.

Offering 600,000 a second for 5 s, at a load average of 69, `bench` stayed within 2,046 MiB, but fell 4.7 s behind its schedule and said so.
