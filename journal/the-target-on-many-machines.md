# The target on many machines

Each question here was written before its run. [Where the time goes](where-the-time-goes.md) has the tables of phases.

## Second run: five checking seats, and phones

The first run was of 3b5c1670, before five seats checked a slice, before *accepted* waited for witnesses, and before the chain of rosters. One machine cannot hold three replicas of two billion leaves, nor carry 150,000 spends a second beside their senders, and it has no distance. So:

1. Do 150,000 a second on two billion leaves, in four sites 30 ms apart, keep a p99 of 1.35 s? Which phase is now furthest from its limit?
2. Do they keep 1.6 s when four in five come from new phones, 60 ms away, with 1% loss each way? That has never been run on this protocol.
3. Does the loss of a site with two seats still refuse nothing, with 99.9% within 3 s, now that two seats are in reserve?
4. At 300,000 a second, what gives way now that the seats do less?

The layout is that of the first run, with twelve generators in place of eight, as phones cost them more.

The run was of f235dad6, once for each case, on 51 machines for nine minutes. No answer was wrong.

| Case | Result | Mark |
|---|---|---|
| 150,000 a second for 90 s | p50 937 ms, **p99 1,618 ms** after the first 10 s. None refused, not even at the cold start, which had refused 131,070 | 1,350: missed |
| Four in five from phones, for 50 s | **p99 1,807 ms** at the ten generators that kept up, which had no refusal. Phones sent 0.19 repeats a request | 1,600: missed |
| The sequencer's site is cut off for 25 s | None refused. The longest wait was 4.5 s, and **over 0.13% waited more than 3 s,** in the two shards that were led there | 0.1%: missed. The first run's longest wait was 2.5 s |
| 300,000 a second for 30 s | All but 4,148 certified, at a p99 of 1,736 ms. The first run certified 225,000 | |

**The phones' run is partly void.** Two generators fell 15 to 37 s behind. Other tenants took up to 44% of a generator's cores. Those two counted 106,617 refusals and 132,802 unknown. The link was also not quite the one in the question: all of its delay, and a loss of 2%, lay on the way to the gateways.

| ms, at 150,000 a second | Typical | 90% | 99% | The limit | First run, typical |
|---|--:|--:|--:|--:|--:|
| Log and mark | 93 | 121 | 128 | 60 | 95 |
| A step is attested and marked | 104 | 221 | 460 | 60 | |
| The last step of a round | 98 | 158 | 254 | 60 | 112 |
| A seat checks a step | 29 | 76 | 237 | About 10 | 60 |
| The close, to the last shard's offer | 79 | 116 | 254 | 0 | 50 |
| The prepare vote | 36 | 41 | 42 | 30 | 36 |
| The record and the commit vote | 72 | 82 | 91 | 30 | 73 |

| The median machine, % of its cores | Computing | Sending | Waiting for a disk | Idle or stolen | µs a spend, all of that role | First run |
|---|--:|--:|--:|--:|--:|--:|
| Certifier | 19 | 21 | 1 | 59 | 45 | 70 |
| Leader | 15 | 20 | 1 | 64 | 45 | 50 |
| Follower | 7 | 9 | 1 | 83 | 40 | 45 |
| Gateway | 6 | 23 | 0 | 71 | 39 | 51 |

The servers took 169 µs a spend, down from 216. With phones the gateways took 130 in place of 39, and the twentieth of phones that use HTTPS took over a quarter of that.

**Why the last were last.** The best seconds had a p99 of 1,260 to 1,290 ms, so the protocol alone would pass. The misses are the rounds in which one machine was slow. Shard 1's leader lost 10% of its cores to another tenant, and that shard's p99 was 2,319 ms. One checking seat lost 13%. When all seven seats checked, the two slowest did not count. With five, each one counts until a reserve is called. So the cheaper design has the longer tail, which we had not expected.

## Third run: a repair and an upgrade at the peak

Machines now join, and repair the network themselves. Followers no longer check owners' signatures, so a new leader must first check its tail. One machine cannot show a copy of 250M leaves over a distant link beside the peak, nor a switch of 39 machines. So, in the same layout with two spares, and every machine joined:

1. What are the wait and its phases now?
2. Is a destroyed machine's replica repaired with no person, with nothing refused, and what does the copy cost the p99?
3. Does a switch to another program pass at that load, with nothing refused and a pause under 3 s?
4. What does the loss of a site cost now, and what do the nodes' logs say of its slowest spends?

The run was of 73ff7e01, once for each case, on 49 machines with gateways of six cores. No answer was wrong. **Its hosts were overloaded:** other tenants took over 30% of the cores of nine of the 39 servers, and up to 52%. So it says how the network behaves on bad machines, and little about the target.

| At 150,000 a second | Result | Mark |
|---|---|---|
| No fault, 70 s | p50 1,185 ms. After the first 10 s, 1.6% were refused, nearly all in shard 1, whose leader had lost half of its cores | Missed |
| The sequencer's site is cut off for 20 s | p99 6 to 7 s for four seconds. **256,273 refused,** until the run ended 13 s after the heal | Missed |
| A switch to another program | It passed on all 39 nodes. Spends waited up to 10 s, and **1,050,930 were refused** in the 25 s that followed. Bench itself withheld 2% of those | Missed |
| A replica's machine is destroyed, with `--repair-after 30s` | A spare began to copy after 31 s, with no person. It had 34% of 250M leaves after 203 s, when we ended the run. From second 60 the p99 was 2.0 s, and 0.1% were refused | Not finished; about twice too slow |

**Was it the code or the hosts?** We then ran f235dad6, the second run's program, on the same machines. Before any fault it refused 6.4%, with a p99 over 9 s, though a generator fell behind as well. So today's code is not the cause, as far as one run of each can say.

| ms, with no fault | Typical | 90% | 99% | The limit |
|---|--:|--:|--:|--:|
| Log and mark | 99 | 127 | 321 | 60 |
| The last step of a round | 140 | 267 | 487 | 60 |
| A seat checks a step | 50 | 146 | 388 | About 10 |
| The close, to the last shard's offer | 128 | 223 | 309 | 0 |
| The two votes, with the record | 118 | | | 60 |

| The median machine, % of its cores | Computing | Sending | Waiting for a disk | Stolen | The worst machine's stolen |
|---|--:|--:|--:|--:|--:|
| Certifier | 28 | 23 | 1 | 6 | 42 |
| A replica that led for a time | 15 | 18 | 1 | 5 | 52 |
| Follower | 7 | 11 | 2 | 19 | 52 |
| Gateway | 9 | 28 | 0 | 21 | 50 |

**Why the last were last.** The slowest steps were those of the two leaders that lost half of their cores. The seats' time for a spend rose by 37%, which is about what calling both reserves would add.

**What was done about it.** None of these has been run on many machines yet.

- A leader that is short of cores kept the lead, and a new one was judged while it cleared its backlog. [A change for both](a-new-leaders-backlog.md) broke a test of narrow links. It was taken back, and redone before the sixth run.
- The learner stayed with a source that had lost 58% of its cores, beside an idle one. It now [moves to a faster source](large-copies.md). Our first guess was a window too small for the round trip, but pages are pipelined.
- Refusals last long after a stall. That is open, and resembles [the loss of throughput in a surge](an-on-sale-on-real-processes.md).

Next time, read each machine's stolen time before the first case, and replace the worst.

### Beside it, on one machine

These ran once each at fc91963d, on 32 Zen 3 cores, at 40,000 spends a second.

| Step of `benchmarks/run` | Result | Mark |
|---|---|---|
| `repair`, on 200M leaves and a disturbed host | Ready 112 s after the decision, at a p99 of 1,226 ms. The two minutes of load ended just before that | 300 s and 1,300 ms: met |
| `slow-agents`, three pairs | Agents of 10 ms added 41, 56 and 59 ms to the p99, and none was refused. Lookups' p99 rose from 34 ms to 134 | 100 ms: met |
| `upgrade`, its first switch only | Rounds paused for 2.06 s. **The new gateways then refused 20,720 spends** as overloaded | None refused: missed |

The simulation shows what may be the same fault: on one seed of eight, `nearly-full-outage-of-10-s` refuses 8% of its first seconds. At f235dad6 none of the eight did. Any small change moves that seed, as it passed with the smaller inbox for lookups that gained nothing else. A gateway's first window is the suspect, and this is not traced.

## Fourth run: half a million a second, with an S3 archive

One machine certifies about 150,000 spends a second, and the layout above 300,000. So only more machines can answer these:

1. Do twelve shards, sixteen gateways and seats of eight cores certify 500,000 a second on streams, at a p99 of 1.5 s? If not, what gives way first?
2. How does the wait change from 150,000 to 300,000 and 500,000 on the same machines?
3. Does a real S3 server keep up, and what does archiving cost the replicas? No run of this protocol has had one.

The tree has 480M leaves, as its size is not in question here. The layout is the least that the second run's cost of a spend allows, with each role at most two thirds busy.

The run was of dca3d364, once for each rate, on 76 machines with 368 cores for nine minutes. No answer was wrong. Before the load, only three machines lost over 5% of their cores to other tenants, and we replaced the worst. Under load, sixteen of the 59 servers lost over a quarter. So a probe at rest says little.

| Offered, a second | Certified after the first 10 s | p50, ms | p99, ms | Refused in the first 10 s |
|---|--:|--:|--:|--:|
| 150,000 for 40 s | All | 950 | 1,480 | None |
| 300,000 for 30 s | 99.94% | 1,060 | 1,818 | 71,434 |
| 500,000 for 45 s | **450,000 a second;** 0.016% unknown | 2,232 | Endless | 1.2 million |
| 400,000 for 40 s, last | 341,000 a second | 2,109 | Endless | 60,861 |

| At 500,000, ms | Typical | 90% | 99% | Typical at 150,000 | The limit |
|---|--:|--:|--:|--:|--:|
| Log and mark | 114 | 233 | 472 | 92 | 60 |
| The last step of a round | 245 | 462 | 656 | 97 | 60 |
| A seat checks a step | 76 | 199 | 495 | 26 | About 10 |
| The close, to the last shard's offer | 202 | 349 | 451 | 55 | 0 |
| The two votes, with the record | 158 | | | 110 | 60 |

| The median machine at 500,000 | Busy, % of its cores | Cores: own code | Kernel | Tunnel | Threads waiting for a core | Worst stolen, % | µs a spend offered |
|---|--:|--:|--:|--:|--:|--:|--:|
| Certifier, 8 cores | 64 | 3.2 | 0.5 | 0.6 | 2.1 | 48 | 47 |
| Leader, 4 | 60 | 1.3 | 0.3 | 0.5 | 1.4 | 47 | 39 |
| Follower, 4 | 30 | 0.6 | 0.2 | 0.2 | 0.4 | 57 | 39 |
| Gateway, 4 | 68 | 0.9 | 0.4 | 0.8 | 1.8 | 29 | 42 |

**The mark is missed by a tenth, and the wait by far more.** No role was full on average. But work comes in bursts, so at two thirds busy every phase takes two or three times as long. We first wrote that the gateways' windows made 98% of the refusals. But gateways also count those that they make for a leader, and the sixth run traced nine in ten to the leaders' limits. Every shard waits for the same seats, and one of those had lost half of its cores. A seat's profile is 45% signatures and 29% hashing, both near their limits, so the remedy is more cores: checkers. We did not run those.

**The rate grows with the cores.** The earlier layout's 188 server cores carried 300,000, and these 264 carried 450,000: about 1,600 and 1,700 a core.

**The archive was down, by our mistake.** We took it that generated leaves are not archived. They are, as bases of 72 B a leaf, which made 35 GB for a server with about 20. Bases stopped at a quarter of the subtrees, and no round was archived after that. We lost the server's log, so the full disk is inferred. The third question is thus unanswered. What the run shows instead is that an outage of the archive under load stops nothing, while the seats' disks last. It may also explain why the last case was the worst: the seats then held 35 million spends, and one's syncs took 500 ms. The hosts were worse then too.

## Fifth run: one gateway's share of an on-sale

On one machine, a link's limit is a rule that we wrote, and `bench` fights the servers for the same kernel. It also cannot play 40,000 phones a second. So:

1. With packets of at most 1,500 bytes on a real link, is a crowd of 3.3 times a gateway's share served completely and in order within 240 s, while terminals keep a p99 of 3.5 s?
2. What do phones that do not wait for turns get?

Twelve gateways must carry the sale, so one's share of the peak is 12,500 a second, and of the crowd 41,000 a second for a minute. That takes one gateway, one machine for the other servers, and six for the load.

[Knocks jammed the link](knocks-that-fill-a-link.md), which one machine had not shown. So, before a second run on the same layout:

3. Does the bound on knocks that holds in the model hold on that link?

No answer was wrong. Each case ran once, on 64 cores and then 52. Generators were up to 3 s late at p99, and 5 s with phones that do not wait, so the figures are somewhat worse than the gateway's own.

| Case | Result | Mark |
|---|---|---|
| 12,500 phones a second, for 20 s | None refused. p99 1,203 ms in the first run, and 1,582 in the second | |
| The patient crowd, at 2fd7e0a1 | **61% served** in 280 s | All in 240 s: missed |
| The same, with a relay as the waiting room | Ended after 330 s, with most unserved | Missed |
| The patient crowd, with the bound on knocks | **97.3% served** in 227 s, and 2.7% *unknown*. Not in order. 9% of everyday payments failed | Missed |
| Phones that do not wait, for 40 s | 13% served, 67% refused and **20% *unknown*.** The gateway received about one packet in seven | 0.1% *unknown*: missed |

So it does not behave as on one machine, where two addresses had certified 91% of the capacity. The bottleneck is the link's packets, and we had not seen that holders alone could keep it full.

## Sixth run: the target, on the last code

The third run's hosts were too bad to answer its questions, and the fourth had no archive. Since then, steps run ahead of the marks, a new leader resends what it inherits, and a new gateway presumes that its load is usual. None of that has met real distance at the peak. In the fourth run's layout, with two billion leaves and two spares:

1. Do 150,000 a second keep a p99 of 1.35 s over five minutes, and 1.6 s with four in five from phones?
2. Does the loss of a site with two seats refuse nothing, with 99.9% within 3 s?
3. Does a switch of program refuse nothing? Is a destroyed machine's replica repaired unattended, with nothing refused?
4. Was it the archive's outage that held the fourth run to 450,000 a second?
5. On a second network of 40M leaves, does one S3 server keep up with 150,000 a second, and what does it cost?

The run was of 9cb5502a, once for each case, on 76 machines with 392 cores for 27 minutes. No answer was wrong. For the last two cases, gateways of 8 cores replaced those of 4.

| Case, at 150,000 a second unless it says otherwise | p50, ms | p99, ms | Result | Mark |
|---|--:|--:|---|---|
| Streams, five minutes from a cold start | 914 | **1,464** | None of 45 million refused. The last three minutes had a p99 of 1,362 | 1,350: missed |
| The sequencer's site, with two seats, is cut off for 25 s of 80 | 937 | 1,751 | None refused, and the longest wait was 3.3 s. 4,262 waited over 3 s: 0.04% of the run, or 0.11% of the cut's 26 s | 0.1%: met over the run, and only just missed over so short a cut |
| A switch of program on all 59 nodes, in 70 s | 978 | 3,963 | None refused. Proofs all but stopped for 3 s, and the longest wait was 5.0 s | None refused: met |
| A replica's machine is destroyed, in 200 s | 870 | 1,321 | None refused. With no person, a spare began after 31 s, and had 173M leaves and its place 167 s later. The load ended 7 s before that | Met |
| Four in five from phones, on gateways of 4 cores | 1,239 | Endless | **10% refused.** One generator fell behind, and is left out | Missed |
| 300,000 a second for 30 s | 1,068 | 1,725 | None refused | |
| 500,000 a second for 40 s | 2,243 | Endless | **436,000 a second** after the first 10 s; 0.003% unknown | Missed |
| 40M leaves and an S3 archive: streams for 50 s | 873 | 1,367 | None refused. The archive stayed two rounds behind | |
| The same: four in five from phones, for 90 s | 1,062 | **1,664** | None refused or unknown. Twelve generators saw 1,597 to 1,628, and the two that were over 100 ms late 1,654 and 2,115 | 1,600: missed |

[Where the time goes](where-the-time-goes.md#at-full-size-on-the-last-code) has the phases.

**The calm p99 follows the seats' stolen time.** In the first case other tenants took a third of two seats' cores, and shards called their reserves 444 times. During the repair no seat lost over 13%, reserves were called 19 times, and the p99 was 1,303 ms for 160 s. So the protocol meets the mark on machines that keep their cores, with little to spare.

**Gateways of 4 cores were our mistake.** The plan says 8, and we had kept the fourth run's layout. The kernel and the tunnel took half of their cores, their sockets fell behind, and they turned Hellos away.

**It was not the archive that held the fourth run back.** With none, the limit was the same. Leaders shed 91% of the refusals, nearly all because their slices were late. A seat took 92 ms for a typical step and 524 at p99, though it was only 56% busy, as all shards' steps come at once. Late steps then call the reserves, 399 times in 30 s, and 240 of those calls were needless. More cores for each seat are the remedy, and checkers are still not run.

**One S3 server is enough.** MinIO took in 63 MB/s on one core of eight. Leaders and followers took 89 µs a spend, against 101 with no archive on the larger tree, so its cost is within what the tree's size changes.

**Found beside it.** For a moment, while the learner was renamed, `status` said that the repair was blocked.
