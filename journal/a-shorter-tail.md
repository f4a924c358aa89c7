# A shorter tail across sites

**Decision.** Across sites, every step after the first takes entries that are about to be marked, and a shard takes a sixth seat as soon as seats are slow in turn. A seat checks signatures as soon as all shards together have a batch. When seats freeze, neither their neighbours nor the votes wait for them. A leader that is late with a load that the other shards carry gives up the lead.

## The problem

In four sites 30 ms apart the p99 was 1,480 to 1,618 ms, and the aim is 1,350. [The path itself would meet that](lost-last-steps.md). The rest is rounds that wait for one slow machine, and shards whose leader is short of cores.

**The tables are simulated,** with the seats' batch of signatures scaled down as in [a new leader's backlog](a-new-leaders-backlog.md#two-flaws-in-the-simulation). [The runs on many machines](the-target-on-many-machines.md) have only the changes' sum.

## Machines that pause

The layout is that of `four-rough-sites`, at 150,000 spends a second. Cells are the mean of ten seeds of 20 s. Each change was switched on or off in one program. A seed's p99 varies by about 50 ms, so a difference of 10 means little.

| | p99, ms | The worst seed's | Over 1,350 ms, % | Seats for a slice | Seats' cores |
|---|--:|--:|--:|--:|--:|
| Before | 1,427 | 1,527 | 3.3 | 5.70 | 4.09 |
| Only: one batch from all shards' queues | 1,422 | 1,499 | 2.9 | 5.72 | 4.10 |
| Only: awaited signatures first | 1,417 | 1,503 | 3.1 | 5.66 | 4.06 |
| Only: steps ahead of the marks | 1,411 | 1,475 | 2.6 | 5.72 | 4.09 |
| Only: a sixth seat sooner | 1,393 | 1,467 | 2.4 | 5.95 | 4.25 |
| All four | **1,375** | 1,458 | 1.8 | 5.94 | 4.24 |
| And all seven seats (not kept) | 1,355 | 1,393 | 1.2 | 7 | 4.96 |

So the aim is still missed by 25 ms, and only the sixth seat gains clearly by itself. It costs 4% more of the seats' time, and only where seats pause. The seventh would cost 17% more for another 20 ms.

- **One batch.** A round's last entries are small. Each waited for a tick of 50 ms, or for the last step.
- **Steps ahead.** A mark takes 90 ms across sites. So a third of a round's witness reached the seats in its last tenth, from all shards at once. Such a step is still neither offered nor cosigned until it is marked.
- **A sixth seat sooner.** Only calls of the reserves counted towards one. So a shard took a quarter of a minute to get it, and lost it every two minutes, since it ended the calls. Slow last steps now count, and so do late seats that the sixth made up for.

With all four, the sequencer's site was cut off on eight seeds. None of the next 12 s of spends was refused. On seven none waited over 3 s, and on one 0.15% did, where the aim is 0.1%.

## Two seats that freeze

One shard takes 90,000 spends a second, and its two busiest seats, of two cores each, stop at a random moment. Cells are the p99 of 15 s, for twelve seeds. The aim is 30 ms more than with no fault.

| ms | Mean | The worst seed | Seeds within the aim |
|---|--:|--:|--:|
| **One site,** no fault | 1,023 | 1,026 | |
| The round also waits for their votes | 1,131 | 1,401 | 7 |
| It does not, as they have left the lease unanswered | **1,088** | 1,306 | 7 |
| All seven seats check (not kept) | 1,028 | 1,034 | 12 |
| **Four sites,** no fault | 1,225 | 1,225 | |
| Their neighbours must ask for what was not forwarded | 2,088 | 3,060 | 0 |
| They are sent it when the reserves are called | 1,344 | 1,750 | 6 |
| And so is the next round's slice | **1,345** | 1,758 | 6 |

The busiest seats in four sites are those that forward to a neighbour. Both reserves only make up for the forwarders themselves, so the shard had missed a whole round. The last row gains nothing at the p99, but the spends over 1,350 ms fell from 1.3% to 1.0%, and a needless move of the lead went. The change to the votes gains nothing across sites.

**So the aim is missed about half of the time.** In the five worst cases, the seats stopped within a quarter of a second of a round's close. On one site the reserves were called 70 ms after the close, and took 320 ms to check the round's 90,000 spends. Only work done beforehand avoids that, which is seven seats: 9% more of the seats' time here, and 18% more bytes, for one late round a fault.

With two forwarders gone, only one seat attests, and so no third attestation says that the rest are due. The reserves then wait for two missed probes, which took 275 to 350 ms. Timing them by the first attestation would let one liar call them in every round.

## A leader that is short of cores

On many machines, one leader that had lost a part of its cores made nearly all the refusals, beside idle followers. Each run began from idle. A rise in the load excuses a slow leader, since any other would be slow too. Its own refusals then kept the surge going, and [a surge's rate does not become the usual one](no-outage-in-a-surge.md), so the excuse never ended.

The other shards show whether the load is the cause. Every round's header says what they got through, and the sequencer says whether most are late. So a late leader loses the excuse if it is offered under 1.5 times their average, and they have not been late for 4 s. A successor keeps it while its predecessor rests.

Four shards go from idle to 80,000 spends a second, for 20 s, on four seeds. Replicas have two cores, but for one leader.

| That leader's cores | Refused before, % | After | The lead moves after, s |
|--:|---|---|---|
| 0.35 | 10 to 12 | 0.6 to 0.8 | 2.4 to 2.6; before, never |
| 0.45 | 6 to 7 | 0 to 0.6 | 2.5 to 4.8; before, never |
| 0.55, which is almost enough | 0 to 3.5 | 0 to 1.0 | 9 to 10 on three seeds; before, on two |

With every replica as weak, sixteen runs were unchanged, so a true overload gets no more moves.

| Tried | Result |
|---|---|
| A margin of 1.2, and the others' rate over 2 s | With 0.35 cores the lead moved after 5 s, and 2% were refused. The repeats that a slow leader causes also took its load past that margin |
| A leader that refuses spends tells the sequencer that it is late | It changed none of those sixteen runs, and was taken out |

## What stands in the way

- **Slow seats.** On many machines the p99 was 1,303 to 1,347 ms on calm hosts, and 1,464 over five minutes in which two seats lost a third of their cores. A sixth seat makes up for one. Two need all seven, or cores that are not shared.
- **Frozen seats.** On real processes, two still added about 150 ms to the p99 of 8 s, in which one late round sets it. That run was not traced.
- **Calls near capacity.** At 500,000 a second, 240 of 399 calls of the reserves in 30 s were needless, and each adds a fifth to a slice's work. More patience while the seats are behind was not tried.
- A leader that is only just too weak is late now and then, and keeps the lead for 10 s or more.
- The others' rate counts spends, and a shard's own counts their cost. So the rule does not apply where most spends are costly, or with one shard.
