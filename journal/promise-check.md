# An independent check of the promises

The tester is a model that wrote none of the product. It ran real processes over loopback, on 14 cores of a shared AMD EPYC machine.

**Result.** No checked record broke one of the five promises. Two further guarantees failed when the nodes were short of processor time.

## What failed, at 6ae625b

Both use three shards, built with `-tags purego` (the signature code of a machine without AVX-512 IFMA). All certifiers and aggregators share four cores, which certify about 14,000 spends a second, and are offered 50,000. Gateways and bench have other cores.

The harness found the first: with `--seed 50114 --rate 50000 --light --shards 3 --parallel 1 --hand 2 --dwell 13s --only '^(kill-leader|kill-certifiers)$'`, *kill-certifiers* got no probe certified in a minute. Goodput fell as low as 250 a second, 898,000 spends were *unknown*, and leaders changed eight times. The record passed the checker offline; there was no read-back. Plain runs of `bench --rate 50000 --duration 30s --seed 1` then took the causes apart:

| Case | Certified | Unknown | Expired |
|---|---|---|---|
| No fault | 412,273 | 1 | 0 |
| No fault, at fc66d87 | 128,715 | 603,096 | 10,800 |
| `--hostile 0.02 --hostile-kinds forged` | 140,391 | 501,173 | 0 |
| Two certifiers killed about 3 s into the load; three runs | 468,382; 495,270; 488,928 | 117; 10; 168 | 23,080; 679; 17,293 |

1. **Forgeries turn overload into collapse.** A leader spends about 65% of its time on signatures, and over 50% on checking failed batches singly. The queue in front of that is bounded by count (400,000) and not by time, and the admitted rate is applied only after it. That this queue is what times spends out is inferred from the code.
2. **Accepted spends expire though no shard is down.** No leader changed. In the first of the three runs no attempt had failed by round 22, and shard 1 had finished 10 steps, against 101 and 63 for the others. The cause was not found. Clients were told *expired*, so the first promise holds.

Both remain at 5f8b498, which changed the window. With forgeries, 158,493 were certified and 542,701 unknown. With two certifiers killed, three runs expired 7,649, 0 and 5,104. The plain runs recorded no history.

## The promises, and what checks each

| Promise | Checked here by |
|---|---|
| Accepted spends survive, and end within ten rounds | Rules `deadline`, `lost`, `unanswered`, `false-expiry` |
| One payload a state; a rival gets the proof; a retry gets the same; *refused* logged nothing | `rebound`, `unsigned`, `verdict`, `leaves` |
| One root a round, chained and consistent | `fork`, `chain`, `consistency` |
| Proofs verify and are never speculative | `certificate`, `proof`, `client` |
| Three certifiers down pause rounds and refuse spends | `paused` |
| Any quorum resumes; old, empty, damaged and full disks; splits and moves; ready means caught up; bad clients | The scenarios |
| No expiry unless a shard is down | The harness, but its faults healed before anything could expire. New: `--dwell`, and five lasting faults in `test/faults/slow.go` |
| A rolling upgrade, and old data opens whole | Nothing did. New: `--upgrade-from`, which runs `keelstone check` on each old folder and allows no repair |
| Overload is refused quickly | The runs above. With a history, bench saturates first unless the nodes have few cores |
| Latency targets, audits, backup and restore, tokens and TLS, the TypeScript SDK, memory at 200M leaves | Not checked here |

## What passed

Each is `go run ./test/faults` with these flags, and `--light` unless it says otherwise. Most also have `--only`.

| Commit | Flags | Faults | Spends |
|---|---|---|---|
| e018ed9 | `--seed 50105 --rate 6000`: every scenario | 108 | 3,425,013 |
| e018ed9 | `--seed 50107 --rate 6000 --shards 2`: the lasting faults | 5 | 810,333 |
| e018ed9 | `--seed 50109 --rate 40000` | 39 | 15,288,422 |
| e018ed9 | `--seed 50110 --rate 6000 --shards 2 --dwell 13s` | 20 | 2,479,356 |
| e018ed9 | `--seed 50111 --rate 4000 --shards 2 --replicas 5`, with every proof | 12 | 311,549 |
| fc66d87 to e018ed9 | `--upgrade-from OLD --shards 2 --leaves 2000000`, seeds 50106 and 50108, rates 8000 and 25000 | 6, after 4 upgrades | 4,466,906 |
| 6ae625b | `--seed 50112 --rate 200000 --shards 2 --leaves 2000000 --memory-cap 2GiB`. Bench managed about half of that | 4 | 3,637,967 |
| 6ae625b, `purego` | `--seed 50113 --rate 70000 --shards 3 --dwell 8s`. Bench managed 30,000 | 3 | 2,218,620 |
| 6ae625b | `--seed 50115 --rate 7000`: every scenario | 113 | 5,269,180 |

The two rolling upgrades refused no valid spend and left none unknown. The other two crashed every node of the old release at once. The check for repairs ran only in those with seed 50108, where it misnamed the log's counter; `keelstone check` covered the logs.
