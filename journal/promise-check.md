# An independent check of the promises

The testers are models that wrote none of the product. They ran real processes over loopback, on AMD EPYC machines: the first on 14 shared cores, and the others on 32.

**Result, at 3addbc9.** No checked record broke one of the five promises, and both fault runs passed. **The failure with forgeries in an overload did not recur:** five runs left no spend *unknown*, down from 1% to 7%. A sixth, with paused leaders, left one. The fix certifies about 11% fewer in that case. The p99 of refusals fell from about 10 s to under 2 s with two gateways, but the slowest still take 5 to 8 s. The harness still has no bound on unknowns, so it would not see the failure return.

## The fourth check, at 3addbc9

Each is `go run ./test/faults` with these flags, and was run once. The two shared 24 cores.

| Flags | Faults | Spends | Verdict |
|---|---|---|---|
| `--seed 50115 --rate 7000 --light --parallel 4`: every scenario | 113 | 4,967,492 | Passed |
| `--seed 50109 --rate 40000 --light --parallel 2 --hand 5`, with `--only` | 39 | 13,989,769 | Passed |

### The overloads

The setup is the second check's: `purego`, certifiers and aggregators on four cores, and two gateways. Gateways and bench share four more. Each run offered 1,514,845 spends. None expired, and none got a wrong answer. All but the last ran beside the fault runs, on separate cores.

| Case | Certified | Unknown | p99 of refusals | Slowest refusal |
|---|---|---|---|---|
| No fault | 334,192 | 0 | 1.3 s | 3.2 s |
| Two certifiers killed | 435,335 | 0 | 1.2 s | 3.7 s |
| 2% forged; three runs | 279,065; 309,955; 302,754 | 0; 0; 0 | 1.7 to 1.8 s | 5.8; 4.8; 7.8 s |
| 2% forged, and each shard's leader paused once for 2.5 s | 294,591 | 1 | 3.3 s | 9.4 s |
| 2% forged, with 16 gateways. Bench fell up to 1 s behind | 282,376 | 0 | 2.4 s | 8.4 s |
| The same, with 24 cores for gateways and bench | 274,826 | 0 | 1.8 s | 5.3 s |

The second run in the third row and the run in the fourth recorded a history. Both passed the checker, with the read-back of 1,530,612 states. The one unknown was not traced. The promises allow it, as a leader was lost.

In the third row no leader stepped down, and the gateways resent 40,000 to 50,000 requests a run, down from over a million. Without forgeries, the slowest refusals took longer than in the third check's 2.0 s and 1.3 s. That is one run of each, on a busy machine.

### Review of 3addbc9, and gaps

- Neither change touches what is logged or signed. The bound of 16 MiB a connection stays.
- **Sixteen gateways can now fill a leader's loop.** Its queue holds 4,096 callbacks, and each gateway's connection may take 256. It took 64 gateways before. Timers, finished jobs and other peers' messages wait in the same queue. `init` allows 200 gateways, and the scaling guide uses 11. The runs with 16 showed no harm and no leader stepped down, but the queue's depth was not measured. More than 16 were not tried.
- The wait in the connection is shorter, but still has no bound in time. The slowest refusals are close to the 10 s at which a spend ends *unknown*. A leader with fewer cores, or more forgeries, was not tried.
- The new test shows only that 256 messages are taken in. It does not check that the next one waits. The commit adds no test that a waking leader skips `shedLate`.
- The harness has no bound on unknowns or on the time to refuse. Only these runs check the fix as a client sees it.
- The README's limits now say that a refusal can take seconds on starved nodes. They no longer contradict the guarantee that a leader sheds what its link cannot carry. That guarantee is still not checked here.
- The list of promises covers the brief's five. Disk writes a round, and 200M leaves under a memory cap, are still not checked here.

Not repeated at this commit: seed 50114, the simulation, upgrades, *requeue* at peak load, records with every proof and the planted bugs.

## The third check, at fdce556

Each is the fault harness with these flags, and was run once. The first three overlapped with each other and with the simulation.

| Flags | Faults | Spends | Verdict |
|---|---|---|---|
| `--seed 50115 --rate 7000 --light --parallel 4`: every scenario | 113 | 5,029,993 | Passed |
| `--seed 50109 --rate 40000 --light --parallel 2 --hand 5`, with `--only` | 39 | 14,059,613 | Passed |
| `--seed 72301 --rate 8000 --light --hand 4 --faults 20 --dwell 5s`, with `--only`: paused, cut, mute, deaf, stuttering and slow-disk leaders; paused and deaf gateways | 20 | 1,725,705 | Passed |
| Seed 50114 as in the first check: `purego`, with the nodes on four cores | 2 | 6,734,733 | Passed, but 396,399 were unknown |

The simulation passed 4,500 seeds from 960001. It does not run the gateway, so it says nothing of the gateway's new rule for refusals.

### The overloads

The setup is the second check's. Each run offered 1,514,845 spends, and none expired. Up to three networks ran at once, on separate cores.

| Case | Certified | Unknown | p99 of refusals |
|---|---|---|---|
| No fault | 348,313 | 0 | 1.1 s |
| Two certifiers killed | 434,358 | 0 | 0.8 s |
| 2% forged; three runs | 317,609; 344,008; 338,420 | **22,543; 109,212; 62,227** | **9.6 to 11.2 s** |
| 2% forged, and each shard's leader paused once for 2.5 s | 353,143 | **22,203** | **10.1 s** |
| 2% forged, in trial builds that only add timers; four runs | 316,164 to 351,348 | 15,232 to 202,170 | 10.7 to 12.1 s |
| 2% forged, in a trial build with `maxBacklogMessages` at 1,024; three runs | 283,319; 288,836; 280,191 | 25; 0; 0 | 1.7 to 1.8 s |

The last run in the third row and the run in the fourth recorded a history. Both passed the checker, with the read-back. Each held over 1.1 million refusals, and the gateways resent over a million requests.

**Spends wait in the connection, where the leader cannot time them.** The transport stops reading a connection while 64 of its messages wait for the loop (`maxBacklogMessages`). A gateway sends a small message as often as every 2 ms. A starved loop takes them more slowly than that, and the rest gather in the sockets and the gateway's queue. The leader starts a spend's clock only when it takes the message, so neither bound on screening sees that wait. The gateway resends after 2 s, which lengthens the queue.

| Measured in the builds with timers | Result |
|---|---|
| A callback's wait for the leader's loop | Mean about 25 ms; never over 0.5 s |
| A screening job | Mean about 150 ms |
| An answer's wait to be written to the gateway | Never over 1 s |
| A gateway's message of spends or lookups, until it is written | 7% to 10% waited over 2 s |
| Unread bytes in a leader's socket | Up to 2.1 MB |
| A try's acceptance or refusal | 26% to 61% came after 2 s, or after the next try |

The last trial changed only that constant. It removed nearly all unknowns, and certified about 15% fewer. Its slowest refusals still took 4 to 6 s. It recorded no history and ran no other test, so it shows the cause and is not a checked fix.

The harness still has no bound on unknowns, and the README's limits still do not name this failure.

### Review of fdce556 and 08e3658

- No path was found that refuses a spend which one of its tries logged. An aggregator answers *Again* or *Refused* only before it proposes the spend, when the proposal was not taken, or to a rival. A logged spend that loses its leader gets *Unknown*. This rests on the transport delivering a message at most once.
- `shedLate` answers each spend that it drops, and batch sizing cannot stop the screening. A refusal of an accepted spend, resent after a failover, never reaches the client.
- A job's time includes its wait for the loop. One slow job, even of a few spends, cuts batches to 64, and at least five quick ones must follow to restore them. No run showed harm from that.
- `shedLate` does not ask whether the leader is waking. A leader paused for over 1 s with over 1,024 spends waiting refuses them as overloaded, where *Again* would serve. The refusal is true. This was read from the code, and not reproduced.

Not repeated at this commit: upgrades, *requeue* at peak load, records with every proof, the simulation's themes and the planted bugs.

## The second check, at 08e3658

Each is `go run ./test/faults` with these flags, and was run once. The first four overlapped, so the machine was busy.

| Flags | Faults | Spends | Verdict |
|---|---|---|---|
| `--seed 50115 --rate 7000 --light`: every scenario | 113 | 4,853,036 | Passed |
| `--seed 61207 --rate 4000 --shards 3 --dwell 8s`: every scenario, with every proof | 113 | 5,439,830 | Passed |
| `--seed 50109 --rate 40000 --light --hand 5`, with `--only` | 39 | 13,802,449 | Passed |
| `--upgrade-from OLD --seed 50108 --rate 25000 --light --shards 2 --leaves 2000000 --hand 1 --only '^(kill-all\|power-loss-all)$'`, from fc66d87 | 2, after 2 upgrades | 3,783,156 | Passed |
| `--seed 61208 --rate 150000 --light --shards 1 --leaves 20000000 --memory-cap 2GiB --only requeue` | 1 | 1,060,048 | Passed |
| Seed 50114 as in the first check: `purego`, with the nodes on four cores | 2 | 14,020,782 | Passed, but see below |

The simulation passed 7,800 seeds: 3,000 each from 930001 and 940001, and 300 of each theme, from 1000930001 to 6000930001. It caught all 40 planted bugs.

### The two overloads again

The setup is the first check's, below, with two gateways. Each run offered 1,514,845 spends. Two networks ran at once, on separate cores.

| Case | Certified | Unknown | Expired |
|---|---|---|---|
| No fault | 357,763 | 0 | 0 |
| Two certifiers killed; four runs | 440,114; 441,676; 448,818; 440,350 | 0 | 0 |
| 2% forged; three runs | 234,523; 255,196; 231,344 | **519,211; 483,301; 409,176** | 0 |
| 2% forged, with IFMA, where this is no overload | 1,500,000 | 0 | 0 |
| 2% forged, in a trial build with `resendAfter` at 8 s; two runs | 332,939; 314,019 | 0; 2 | 0 |

The last run in the second and third rows recorded a history. Both passed the checker, with the read-back.

**The gateway's resends cause the unknowns.** It sends a spend again after 2 s without an answer (`resendAfter`), and marks it as maybe logged. From then on no refusal is final. The spend goes again every 500 ms until it is 10 s old, and ends *unknown*. The gateways resent 3.2 million requests in each of the first two forged runs, against 44,000 with no fault.

The trial build changed only that constant, and resent under 400. It is not a fix: its median refusal took 1.7 s or more, and its slowest over 7 s. So a starved leader answers far later than its 500 ms bound on the signature queue suggests. Where that time goes was not found. Those two forged runs also changed leader once and twice, with no node down.

Seed 50114 meets the same thing, as the harness sends 1% forgeries. It certified 5,523 spends a second and left 1,637,655 of 13,482,972 unknown. Its four rounds of probes took 40 to 80 s each. They passed narrowly, since the limit of a minute applies to each probe in turn.

### Gaps

The table of promises below omits these.

| Promise | Checked by |
|---|---|
| The brief: dropping 300,000 speculative spends loses and duplicates none | *requeue* with seed 61208, which re-queued 454,032 |
| The brief: a crash between signing and storing lands on the certified root | *die-sequencer-certified* and the other kill points |
| The brief: disk writes a round do not grow | Not checked here |
| A dead shard delays only its own spends; a failed sync stops the node; flipped bits are repaired | The scenarios, though none bounds the delay |
| A leader cut off from the sequencer misses no round | The simulation's theme from 2000000000 |
| A leader sheds what its link cannot carry | Not checked here. The guarantees promise it, and the README's limits say that it does not |

The harness has no bound on unknowns, so it cannot see the remaining failure. The README's limits do not name that failure either.

## What failed in the first check, at 6ae625b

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

Both remained at 5f8b498, which changed the window. With forgeries, 158,493 were certified and 542,701 unknown. With two certifiers killed, three runs expired 7,649, 0 and 5,104. The plain runs recorded no history.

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

## What passed in the first check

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
