# Shedding load when a link is full

**Decision.** The certifiers acknowledge each [step](steps.md), the leader keeps 200 ms of them in flight, and it refuses spends once a round
and a half of work is waiting. It never needs to know whether cores, its link or the certifiers are the limit.

## The problem

Two shards offered 280,000/s certified 99,000/s, and 345,917 accepted spends expired. The old throttle cut the rate when a *resolved* round
had been late, and an overloaded shard's rounds had stopped resolving. Meanwhile each missed slice stayed in the queue ahead of the next,
larger one, and near their deadline the cap gave way and made it larger still.

It was reproduced on 17 machines by holding one of two shards to 1 Gbit/s, and offering each shard 60,000/s for 25 s. The free shard's share is 1.5 million.

| | Certified | Refused | Expired | Unknown | Refusals, p99 |
|---|---|---|---|---|---|
| fc66d87 | 1,505,689 | 702,386 | **462,596** | 344,122 | 7.9 s |
| The window (f60017f) | 1,966,637 | 1,044,579 | 0 | 0 | 2.6 s |
| And refusals on the control lane (baf3419) | 1,957,138 | 1,053,977 | 0 | 0 | 0.43 s |
| And steps giving way to queued proofs (not committed) | 1,915,111 | 1,096,856 | 0 | 0 | 0.29 s |

The narrow link was full in the last, at 120 MB/s. Giving way only moved the steps to the end of the round, where twice as many rounds were missed.

## Finding the rule

This was done in simulation, with a leader whose bulk goes through one 4.5 MB/s queue, which is about 1,000 spends a second. Cells are spends certified
of a possible 14,000 or so. One shared queue is harsher than TCP, which was useful.

| Version | 1.5 times that offered | 4 times | 10 times | What the trace showed |
|---|---|---|---|---|
| A window, with the round trip taken from small steps | 10,438 | 7,280 | | A small step behind the leader's own proofs looked like 455 ms of distance, and the window grew to match |
| The round trip from an echo; last steps and dropped ones counted too | 15,504 | Missed most rounds | | Admission followed the window, so each time it reopened, a flood of log entries shut it again |
| Admission by a rate averaged over a second of waiting | 15,441 | 10,398 | **0** | The log's own traffic filled the link, so no step landed and nothing was learnt |
| **And refusing while the log is 200 ms late** | 15,099 | 16,499 | 18,148 | The other shard still had one 2 s wait, so an overloaded leader now says that it is |

The log's rule applies only beyond a usual round's spends. Otherwise any slow sync would refuse some.

## Lateness that no window cures

The [review](reviews/review-steps.md) broke that version four ways. Cells are certified of 40,000, and expired.

| Case | Before steps | f60017f | Now |
|---|---|---|---|
| 600 ms each way to the certifiers | 40,000 | 1,720, and 2,080 | 36,160, and 0 |
| Only the parts take 600 ms | 40,000 | 1,632, and 4,675 | 38,640, and 0 |
| Three certifiers lose each first step | 40,000 | 6,546, and 520 | 38,880, and 0 |
| Two liars call every step done, beside one slow honest certifier | 18,680 | 7,960, and 2,000 | 24,573, and 0 |

The window shrank to nothing, so the leader shed load, so it got no long wait, so it stayed late. Now two misses book it, a booked or long-awaited slice
takes the whole backlog, and 2 s of late steps at the smallest window count as distance. The first three rows still refuse 3 to 10%, where the old code
refused none. I took that for never letting a spend expire on a full link.

Against the liars I first tried refusing while a shard is left out. That expired 6,920 and cost the first three rows up to 6,400 more refusals, since
the harm was done before the first miss. Naming the liars from the sequencer's list of who lacks the slice worked (e018ed9), until a
second review had them skip only the last step. The rule for stragglers, below, covers both, so that code is gone.

## Five for each shard is not five for all

On 64 machines, 700,000/s held at p99 1.67 s, and 800,000/s stopped the rounds altogether for over 20 s. Every slice was held by five certifiers, and
attempts still timed out. A header needs five that each hold *all twelve* slices. Each leader ran at the pace of its own quickest five, and up to 192 MB queued
for the other two, who were a different two for each shard.

| Version | 900,000/s for 15 s on those machines | Two shards in simulation, each with its own two narrow links |
|---|---|---|
| e018ed9 | 6.7M certified, 4.5M unknown, 3 failed attempts | |
| Drop stale parts from queues; hold steps back for a straggler (990754c) | 12.1M certified, 17,494 unknown, none failed | 7 rounds in 35 s |
| Hold the last step back too (not committed) | | 21 rounds in 21 s, and then 7 in 35 after an unrelated change |
| Size the window by the straggler, once the leader sees a round wait for it (c4d3e6f) | | 21 in 21 s, at each of three loads |
| **The same, on the sequencer's word** | 11.0M certified, none unknown, on another set of machines (08e3658) | The same |

Holding back left the window at what the quickest five had earned, so each release buried the straggler again. Always waiting for all seven was not an option,
as two dead or slow ones must cost nothing. A round that is kept waiting is the evidence that a straggler is needed, and a round certified without it that it is not.

The leader cannot see that evidence for itself. With certification at 1.5 s every round looks kept waiting, and one liar took 80% of a shard's capacity by being late. Only the sequencer knows
that five are lacking.

I also excused a straggler only at the moment of the certificate, if it was then 200 ms behind. A window that waits for a *dead* certifier sends only small last steps, which are certified in
less than that, so it waited for ever. The [independent fault test](promise-check.md) met this as up to 23,080 expiries when two certifiers were killed in an overload. One that answers no echo is
now never waited for, and the excuse comes whenever the 200 ms are up.

## When the gateways are the limit

Two gateways with full links, 200,000/s for 15 s: the old aggregators certified 2.96, 2.18 and 2.55 million, and the new 2.50, 2.53, 2.60, 2.61 and 2.73. So the throttle's
reading of late proofs was doing nothing that the rule "refuse while proofs are a round late" does not. The first comparison said 2.96 against 1.71, and I blamed the aggregators.
It was noise plus the clients' new [second tries](silent-gateways.md).

## A stall is not a flood

Twenty minutes at a quarter of capacity refused 13,031 spends, and nothing said which rule had done it. I suspected the rate, which falls during a stall.
So refusals got a counter by bottleneck, and I paused each kind of node under 37,500/s on one machine. Pausing a leader or a gateway refused nothing. It was the
log's rule, whenever marks stopped. It also compared weight with a count of leaves, so it fired early.

| Rule | Refused with the followers paused 0.8, 1.3, 2.2 s | Three certifiers paused 1.3, 2.2 s | The narrow link at 4 times its capacity |
|---|---|---|---|
| One usual round (a863f91) | 1,116; 3,577; 8,139 | 16,442; 23,781 | 16,259 certified |
| Three usual rounds | | | 13,502, and 7,190 neither certified nor refused |
| The usual traffic for as long as the log is late, by weight | 0; 0; 0 | 0; 298 | 15,803; the leader handed over |
| The same, counting spends | | | 9,520 |
| **That, only for a leader that has refused nothing for ten rounds** | 0; 0; 0 | 0; 2,155 | 16,259 |

On a full link, any slack in this rule feeds the queue that it guards. A leader's own recent refusals are the best evidence of which case it is in. The narrow-link
test is sensitive to small changes, which suggests that the margin there is thin.

The next twenty minutes on many machines refused nothing. That fits, but does not prove that this rule caused the 13,031.

## Forgeries in an overload

Without AVX-512, all nodes on 4 cores, 50,000/s offered for 30 s, 2% of them forged. A failed batch is checked again one by one, and the leaders starve their own followers.
At first 158,493 were certified and 542,701 ended unknown. I bounded the queue for signature checks in time, and took the rest for starvation. The
[independent tester](promise-check.md) found the loop: after 2 s the gateway sends a spend again, and from then on no refusal is final, so it kept sending for 10 s.

The 2 s came from two places that the bound missed. Eight jobs of 2,048 held about 1.5 core-seconds, and a queue let in within 500 ms took longer than that to empty.

| Version; each includes the second | Certified, thousands | Unknown, thousands |
|---|---|---|
| The bound alone (08e3658) | 229 to 258 | 287; 355; 471 |
| The gateway refuses once every try is refused | 248 | 200 |
| Refuse what has queued 1 s | 216 to 243 | 199; 249; 356; 424 |
| Batches sized for 100 ms | 328 | 58 |
| Both, timing only the signature checks | 265 to 322 | 44; 56; 127; 146 |
| Both, timing the whole job (fdce556) | 288 to 318 | 0; 0; 9 |
| The same, in the tester's runs | 318 to 344 | 23; 62; 109 |
| **That, and 256 of a gateway's messages in the loop's queue, not 64** | 254 to 279 | 0; 0; 0; 0 |
| That, with 512 | 253 to 276 | 0; 0; 0; 0 |

I expected timing only the checks to be better, as a smaller batch cannot shorten a wait for a worker. But it does shorten the other jobs' waits. With no forgeries
the change cost about 1%: 339,000 and 344,000 against 346,000 twice.

I took my three runs at fdce556 for a cure, though their slowest refusals took 10 s. The tester found a third queue: a starved leader read the gateways' messages more slowly than they came,
so up to 2 MB waited in the socket, where no bound could see it. Reading more at a time certifies about 15% fewer in this case. I took that, as a client can act on a refusal,
whose p99 fell from 4 to 11 s to 1.8 s. The slowest still take up to 7.5 s.

## What is left

- The first second of a flood is admitted on a guess of 80,000 a second. On a link under about 100 Mbit/s that may be more than ten rounds can clear.
- Liars can slow a shard for the 30 s after a round has really waited for an honest straggler. Argued, not measured.
- Sixteen gateways can now fill the loop's queue of 4,096, where it took 64. Two runs with 16 showed no harm.
- Near the memory cap, with certification at 1.5 s, refusals outlast a slow spell. I did not find the cause, or try the first release there.
- An overloaded shard costs the others about 200 ms a round.
