# Four sites on many machines

## The question

One machine of 32 cores carries 150,000 spends a second on one shard of 20M leaves, and loses a site at 300 a second with nothing refused. It cannot do both at once: twelve shards at that rate need over 40 cores, and three copies of two billion leaves need 460 GB. So these are open:

1. With sites 30 ms apart, twelve shards and two billion leaves, is the p99 at 150,000 a second under 1.35 s?
2. Does cutting off the sequencer's site at that rate refuse anything, and where does the time go?
3. Does a real S3 server as the archive change either answer?
4. When servers and load share no cores, does a surge still swing as it does on one machine, and what do phones behind a lossy link see?

The smallest layout for that has 56 machines and 240 cores: seven certifiers of 4, 36 replicas of 3, eight gateways of 8, four load generators of 8 and an S3 server of 8.

## The first run

c3b7a17e, one run of each case, in 13 minutes. The machines were virtual, with IFMA, and their traffic passed tunnels that used their own cores. A few machines were busy with other work, and the generators' p99 lag was 25 to 50 ms. The load came on 4,000 streams from a fifth site with no delay. No answer was wrong.

| Case | p50, p99, longest | Refused | Within 3 s |
|---|---|---|---|
| Calm, 90 s | 968, 1,679, 3,768 ms | 0 | |
| Calm, 45 s, on 100M leaves with the S3 archive | 963, 1,475, 2,002 | 0 | |
| The sequencer's site, with one seat, is cut off for 45 s of 125 | 1,006, 1,951, 5,651 | 0 | 99.87% |
| A site with two seats is cut off for 30 s of 80 | 1,065, 2,196, 5,129 | 0 | 99.76% |
| 375,000 a second for 25 s, a fifth impatient | 3,420, endless | 7.5%, and 22,000 unknown | |
| 50,000 a second, four in five from phones at 60 ms with 1% loss | 1,083, 1,592 | 1,790, in one second | |

The last column covers the cut and 10 s after it. The fifth release, on gateways half the size and at 20 ms, had refused 88,000 in such a cut. The servers took 217 µs a spend, against its 276: replicas 107, gateways 59 and certifiers 51.

What one machine had not shown:

- The best calm seconds had a p99 of 1.35 to 1.40 s, so the aim needs about 150 ms, and not only quieter machines.
- Two leads moved with no fault, and one move cost its shard 3 s. We had thought a planned move nearly free.
- With two seats gone, every step waits for the slowest of the other five. The p99 stayed near 2 s for the whole cut.
- A surge did not swing. It certified 345,000 a second, but queues reached 12 s and refusals took 9. The generators lagged by 3 s then, which is part of both.
- Phones that arrived suddenly at idle gateways were refused, though there was room.
- The archive made no difference that this run could see.

We kept each node's metrics for every second, but not its log, which would have said why the leads moved.

## The second question

Rounds now take fewer hops, leads move differently, and gateways bound their work by windows. Each was tuned in simulation against the first run. Do they give the 150 ms, a margin under 3 s and short queues on real links and uneven machines? The same layout answers that, without the S3 server.

## The second run

1a3e138f, on other machines of the same kind, in 8 minutes. No answer was wrong.

| Case | p50, p99 | Refused |
|---|---|---|
| Calm, 75 s | 932, 1,490 ms; 1,326 to 1,434 in each second after the 30th | 0 |
| The sequencer's site, with two seats, is cut off for 60 s of 110 | 924, 1,577; 99.997% of the run within 3 s | 0 in the cut; 446 in the third second of the load |
| 375,000 a second for 25 s | 3,881, endless | 15%, and 80,000 unknown |
| 50,000 a second with phones | 1,070, 1,715 | 0 |

The servers took 187 µs a spend: replicas 89, gateways 47 and certifiers 51.

The simulation was right about the cut: its worst second fell from 3.7 s to 2.2, and the rest of it from 2.1 s to about 1.45. The calm gain was only about 35 ms, and [the rest is accounted for](where-a-calm-wait-goes.md) stage by stage. The surge was worse with the gateways' windows than without, at 314,000 a second certified against 345,000, and a sudden load had a few spends refused. The phones' generators lagged by 185 ms, so that p99 says little.

## The third question

[Several stages are shorter](trimming-the-calm-wait.md), nodes touch their memory before the first load, and a sudden load is treated differently. One machine cannot show the effect of those on a p99 across twelve shards, as it has too few cores for them, and its memory is already warm.

1. Is the p99 now under 1.35 s over a whole five minutes, which has never been run?
2. Does a run with a minute's cut now refuse nothing, its start included?
3. Do both hold with a real S3 server as the archive?

The first layout, of 240 cores, answers those in about 20 minutes.

## The third run

4c9e82a9, in 15 minutes. These hosts were crowded: the median machine lost 24% of its busy time to other tenants, and the worst 54%. No answer was wrong.

| Case | p50, p99 | Refused | Within 3 s |
|---|---|---|---|
| Calm, five minutes. One generator of four fell 19 s behind | 1,196, 22,118 ms | 39,336, and 665 unknown, all that generator's | |
| The sequencer's site, with one seat, is cut off for 60 s of 105, after that generator was replaced | 1,160, 2,908 | 0 | 99.17% |
| Calm, 55 s, on 100M leaves with the S3 archive | 980, 1,546 | 0 | |
| That whole run of 140 s, with the sequencer's site of two seats cut off for 60 | 1,039, 2,181 | 4,080 | 99.84% |

So all three answers were no. In the calm run, the soundest generator's seconds mostly had a p99 of 1.38 to 1.6 s. In the last run's final 22 s they had 1,311 to 1,403 ms. We should have read the stolen time before we spent five minutes. The cuts did show two faults of our own: cold links between sites, and a flood declared after one late round.

## The fourth question

Both faults are mended, and a surge no longer queues unseen in sockets. The plan for 30 million phones has never been run, and 500,000 phones' spends a second take `bench` alone about 80 cores.

1. With sixteen gateways and four spends in five from phones, is the p99 under 1.6 s?
2. Offered 500,000 a second for a minute, does it certify 150,000 throughout, and calm down in 10 s?
3. Does a cut now refuse nothing, with 99.9% in 3 s, and what is the calm p99 on streams?

That takes 75 machines and 406 cores: seven certifiers of 6, 36 replicas of 3, and sixteen gateways and sixteen generators of 8.

## The fourth run

ade4d3b7, in 18 minutes, on Zen 5. The median server lost 13% of its busy time to other tenants. No answer in the reports that we got was wrong.

| Case | p50, p99 | Refused |
|---|---|---|
| Streams, calm, five minutes | 906, 1,372 ms | 0 |
| The next 90 s, with the sequencer's site of one seat cut off for 60 | 934, 1,751; 99.999% within 3 s | 0 |
| Phones, 90 s: fifteen generators | About 1,050; 1,551 to 1,572 | 0 |
| With the sixteenth, which lost 47% of its time and fell 6 s behind | 1,065, 6,185 | 14,317, and 5,750 unknown |

**The calm aim is missed by 22 ms.** Most seconds after the 160th had a p99 near 1,295 ms, and the first minute's were nearer 1,420. We did not find out why the start is slow. Warming the memory was meant to cure it, and did not. The cut's worst second was 2.8 s, against 4.4 before the links stayed open, but these machines were also quicker. The cut site had one seat, so the rule for five seats has still not run here.

**The surge failed.** The gateways counted these thousands certified a second, in each 5 s of it: 142, 63, 60, 93, 116, 63, 114, 96, 130, 150, 183, 188. The aim was 150 throughout. Only eight generators had ended when we gave the machines back. They were 39 to 81 s behind, with about a third of their spends refused and 3 to 12% unknown. So the surge never really ended, and we have no time to calm. `status` showed no problem afterwards.

The servers were not short of cores: a gateway used 2 of 8, and the shards and seats no more than when calm. Our guess is that generators which answer late look to a gateway like a full link, as they have on one machine. It would also explain why only the late generator was refused in the calm run. That is unproved, and slow real phones might do the same. We had sized the generators from their cost when nothing is refused, which was wrong. The next try should use one gateway with three generators, at a sixteenth of the load.
