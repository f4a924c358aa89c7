# One controller, and a lead that follows health

**Decision.** Admission is one table of stages, each with a normal and a limit, and one formula. A leader yields when that table says that it is late, or when a follower is 100 ms nearer
its disk and the committee. They replace 13 overload conditions and 8 triggers, of which nine could be switched off together with no test failing.

## The problem

A slow leader looked like an overloaded shard. With its disk at 100 IOPS the sequencer never gave up the lead, and 281,000 spends were refused beside two idle followers.

## Admission

| Option | Why not |
|---|---|
| On and off at a threshold, as before | A threshold that rides out a 1.2 s stall lets in 1.2 s of any flood. That needed the rule "only for a leader that has refused nothing for ten rounds" |
| Ages alone | A backlog's age rises by a second a second whether the flood is twofold or tenfold. Work that no step has taken is divided by the window's rate instead |
| A rate averaged over a second of waiting, as before | A long trickle of small steps took it down to hundreds a second, and a burst was then refused. The window's own rate only falls when a step is late |
| **Twice the usual rate, times the slack of the worst stage** | Chosen. The usual traffic passes until a stage is halfway to its limit, and a flood is cut to twice the usual at the first sign |

Spends pay at the door and are refunded after screening, so that a new leader's resends, forgeries and replays use up nothing. The limit on lookups in an overload went, since followers now answer them.

## The lead

The design asked for a second of refusals or late rounds. That is too late: 0.1% of 25 s is 0.2 s of one shard's traffic, so the lead must move before anything is refused.
It moves after 625 ms of lateness, and admission passes the usual traffic for 1.45 s.

| Question | Choice |
|---|---|
| How to tell a slow committee | Leaders tell the sequencer whether they are late, and hear whether most others are. Offers could not carry this, as a slow committee leaves none to send |
| Whose measurement is trusted | The leader's least of three against a follower's decaying worst. In an outage of the committee both costs climb, and any fresher comparison made every leader look slower |
| Does "slower" overrule a rest | No. On full links leading itself makes a replica slower, and the lead would bounce |

## Wrong guesses

- **That a new leader's grace could be counted in seconds.** With every job at 300 ms, a spend with four rounds left made each new sequencer yield after 1.1 s, before it had made a round.
  Rounds stopped, so the spend stayed urgent, and the lead changed every 2.6 s for ever. The grace is now two certified rounds.
- **That a follower which takes over should rest, so as not to repeat itself.** Both followers tried at once, split the grants, and being at rest left the election to the sick leader.
  They now try in order of rank, and it is the deposed leader that rests.
- **That the tests' gateway could stay as it was.** Seven tests failed only because it did not follow a change of leader.

- **That a follower knows when it lags.** The simulation's sick machines failed 5 seeds of 2,250 at first. In three, a follower whose disk was too slow to store rounds took its own old tail for spends
  that the leader had left out, and took over. In one, a quiet leader's slow disk showed in no sync of its log. In the last, a sequencer sickened while both followers rested. It made no rounds, so no spend became urgent, and it led for 13 s.
- **That a spend's used rounds could be counted from the certified one.** With certification at 3 s a healthy spend has used four, so one more moved the lead. Spends that are sealed no longer count, and the limits are five and seven.

## Floods on a starved shard

The first form of the table was no better than the old rules when a shard's own processor was the limit. With three replicas sharing one core, on a quiet machine:

| Share of capacity certified | Streams ×2 | ×4 | Calls ×2 | ×4 |
|---|---|---|---|---|
| c481835 | 41% | 23% | 60% | 28% |
| The table alone | 58% | 16% | 44% | 31% |

A trace of the verdict at each pulse showed five causes.

| Cause | Change |
|---|---|
| Any moment with no stage behind opened the door to 400,000 a second, with two seconds saved up. Whole seconds were then refused | The rate climbs back from twice the usual, doubling every 250 ms |
| Each new leader opened the door wide again, and the lead moved six or seven times | The leader tells its followers that it is refusing. A saturated leader does not overrule rests |
| A late round holds two rounds' spends, so the "usual rate" was up to twice the truth | It is the mean of three rounds, by the clock |
| Lookups of old states, which read the disk, took most of the core | They get one reader while spends are refused |
| A sole shard's last step missed its 500 ms, and the slices stacked on it were lost with it | A sole shard is waited for 2 s, but is given only 250 ms of that to catch up |

These changes moved a test in which every job takes 300 ms, so that a step takes 7 s whatever its size, and 512 spends expired. The collapsed window had cut the spends of a last round into two steps,
and the round took only the first. It had passed by luck. Spends in their last round now ignore the window.

**The changes did not reach the aim** of 90% of capacity and refusals within 0.5 s. These are three alternating runs a side on a quiet 32-core AMD EPYC
without IFMA. Capacity is the highest rate of a ramp, in steps of 14%, with a p99 within 2 s. The host disturbed each first run of c481835.

| | c481835 | With the changes |
|---|---|---|
| Streams: capacity | 11,856; 17,576; 15,413 | 13,520; 11,856; 13,520 |
| ×2: share certified | 81%, 38%, 48% | 38%, 65%, 62% |
| ×2: refusals' p99, s | 0.87, 1.66, 1.85 | 1.17, 1.01, 1.32 |
| ×4: share certified | 42%, 21%, 13% | 25%, 26%, 31% |
| ×4: refusals' p99, s | 1.27, 2.89, 1.88 | 0.59, 1.25, 1.48 |
| Calls: capacity | 11,856; 13,520; 15,413 | 11,856 each time |
| ×2: share certified | 40%, 45%, 55% | 48%, 55%, 68% |
| ×2: refusals' p99, s | 1.39, 2.84, 1.78 | 0.96, 1.61, 1.08 |
| ×4: share certified | 37%, 21%, 20% | 30%, 29%, 37% |
| ×4: refusals' p99, s | 2.09, 2.82, 5.98 | 1.29, 1.17, 1.25 |
| Floods of calls that left spends unknown | 3 of 6 | None |
| Floods of calls still refusing 3 s after | 5 of 6 | None |

Nothing expired, no answer was wrong, and no replica passed 510 MiB. The shares' ranges overlap, so the clear gain is in the last two rows.
The lead still moved four or five times a run, ramp included, and most refusals were for late slices and not for the rate.

The same machine, without a flood of the shard:

| | c481835 | This release |
|---|---|---|
| Healthy, 50,000/s: p99, ms | 1,180; 1,068; 1,055 | 1,062; 1,068; 1,062 |
| All nodes' processor time a spend, µs | 366, 358, 343 | 352, 364, 361 |
| The gateway's part of that | 33, 41, 40 | 45, 46, 47 |
| 50 ms rounds, 20,000/s: p99, ms | 140, 95, 100 | 100, 96, 96 |
| A tenth hostile, 200M leaves, 50,000/s; one run, on a disturbed host | Not run | No ordinary spend refused; p99 1,428 ms, where the aim is 1,300 |

**A gateway on one core there held at twice its capacity in calls, and collapsed at four times,** until [its own controller](gateway-admission.md) was replaced. Its ramp gave 5,187, 6,743 and 5,915 a second.
The ×4 runs began on a fresh gateway and took 5,915. Three tries straight after ×2 gave no figure, as bench could not get ready in time.

| | ×2 | ×4 |
|---|---|---|
| Certified a second | 6,093; 7,396; 6,749 | 549; 1,923; 1,551 |
| Unknown | None | 70%, 23%, 46% |
| Refusals' p99, s | 0.71, 1.12, 0.28 | 1.93, 1.87, 2.84 |
| Peak MiB | 1,015; 1,346; 1,109 | 1,890; 1,906; 2,576 |
| Normal 3 s after | Each time | Never |

Even at ×2 it admitted too much for three seconds, and some of those spends waited over 10 s. c481835 gave no figure: it failed 3,500 a second once, and twice stopped answering.

Not built: a throttle in the gateway that learns each shard's share of refusals. It would make refusals instant, where now they wait for a starved leader's loop.

## On real machines

Twelve machines with 64 cores were all that could be had, so the runs were at 60,000 a second on four shards: 15,000 a shard, against 18,750 in the plan. [The manual](earlier-figures.md#sick-machines) has the new figures.
Those runs came before the fixes in the next section, but for the second with a delayed sequencer. c481835 ran once on the same machines, under the newer client.

| For 25 s | c481835: expired, refused, p99 | Now: nothing lost, p99 in ms |
|---|---|---|
| The sequencer's disk | 61,512; 287,258; endless | 1,157 |
| A leader's disk | 726; 117,198; endless | 1,236 |
| 200 ms of delay on the sequencer | 0; 63,773; endless | 1,638 and 1,124 |
| 200 ms of delay on a leader | 0; 1,611; 4,526 ms | 1,224 |
| A gateway's link | 0; 0; 1,119 ms. The client leaves that gateway | 1,134 |
| The certifiers 30 ms from the sequencer | 0; 0; 1,247 ms | 1,236 |

The 1,638 ms was a fault that came just as a round closed: 0.3 s to notice, 0.3 s for the invitation to cross the slow link, and 0.2 s to start.

## A sick leader's way out

The harness's `--sick` theme failed now and then, and a busy machine had been blamed for some of that. Twelve quiet machines could play one scenario 24 to 64 times in two minutes, which showed six causes. Only one was in admission.

| Cause | Change | Spells that failed |
|---|---|---|
| | *A starved sequencer, at first* | 16 of 24 |
| A starved leader sent too few heartbeats to know a follower fit, so its yield did nothing, up to three times | A follower that the host names needs no fresh word | 13 of 24 |
| Its spends came in bunches, and the door saved up only 250 ms | 500 ms | 1 of 24 |
| It refused spends while yielding | It sends them back, for its successor | Not timed apart |
| | *A narrow link on two sequencers in turn, at first* | 19 of 64 |
| Checkers asked for lost entries whoever had last sent a part. The old leader's parts were still trickling in, so the new one got no attestation for 4 s | Each slice's own leader is asked. A leader that yielded also waits 1 to 2 s before it stands | 1 of 64 |
| Marks could pass the successor's log | They stand still once a yield is overdue | 0 of 64 |
| A successor with a shorter log than its peer's waited for the sick leader's vote, and ignored that peer. The sick one then won, and took 10 s to start its term | A candidate that has asked for votes backs a longer log | See below |

The wrong guess was that the last 10 s stall came from the marks. That change is sound, but the stall came back in a wider run, where 4 of 128 spells failed. With the last change, 1 of those 128 did:
a leader whose link was 1.6 Mbit/s took 2 s to get its invitation across, and 3.5% of that spell's spends were refused. The two starved sequencers that had failed did not, which may be luck.

Two other ways were weighed, and not built. A gateway could hold refused spends for 1.5 s when a shard begins to refuse, which makes a flood's first refusals slow.
Or its window could shrink on each refusal, so that it refuses for the shard. That would also turn away retries of accepted spends.

One was built and dropped: heavy jobs taking turns at the cores, steps before proofs before screening. On a one-core leader that could serve 25,000 a second, it certified 14,400 of 35,000 and 20,900 of 120,000,
against 17,500 and 18,000 without. Its refusals were twice as slow. In an overload that leader used only 0.74 of its core, so it waits on its own small steps more than on its jobs.

## What is left

- On one queue that carries both the log and the steps, admission at nearly twice the usual rate starves the steps, and the two oscillate with a period of about 7 s. Nothing expired.
- A follower cannot tell that its link or its processors would be too little to lead with. It finds out by leading for 625 ms.
- A leader that has won a term, and is too sick to start it, is not replaced until it has.
- While a shard is down, clients retry each of its spends twice a second for 15 s. That starved `bench`, and would load the gateways too.
