# A flood is refused at the gateways

**Decision.** A leader judges one wait, and tells the gateways what share of new spends to refuse. They refuse lookups in the same share. While a flood lasts the
leader keeps three quarters of a round of work queued, and otherwise rides out two rounds. It builds on certified rounds that are not yet on its disk.

## Where a starved shard's work went

Three replicas shared one core of a quiet 8-core machine, with 2M leaves. They serve 18,000 spends a second with a p99 of 1.3 s, and not 20,000. The load was 8,000 a second, with
surges of 12 to 15 s in `bench`'s default mix. Before the change they certified 10,800 of 40,000, and 8,300 of 80,000. A trace of each verdict, step and round showed:

| Cause | What the trace showed |
|---|---|
| Lookups | They come with the spends that are offered, not with those that are served. With 99% of spends refused, the shard still got only 8,000 a second through |
| Small steps | One step that other work had held up cut the window to about 1,000. Rounds then held 3,900 spends, with 30,000 queued |
| The lead | Each move cost about 2 s |
| A late start | For its first second or two a shard attests half as much again as it can see through, since the proofs and the followers' work come later. That hid a twofold flood for 4 s |

Lost slices and skipped rounds, which I had expected, hardly appeared.

## Each change

One run each, so differences under about 3,000 are noise. The first four ran with the lead held still, and the host took up to 0.7 of the machine's 8 cores.

| Certified a second, of | 36,000 | 72,000 |
|---|---|---|
| Gateways refuse the share of spends | 9,800 | 11,200 |
| And the window stays above what was lately attested | 16,200 | 10,500 |
| The share of spends and of lookups | 14,300 | 12,900 |
| And that floor under the window | 13,300 | 17,200 |

With all the changes, and the lead free to move, three runs of 12 s each. The rate is of proofs from the fourth second on, as a share of 18,000.

| | Twice the capacity | Four times |
|---|---|---|
| Certified | 138%, 121%, 112% | 107%, 92%, 98% |
| Longest wait, s | 7.2, 4.3, 3.8 | 4.0, 5.4, 3.9 |
| Refusals' p99, s | None refused; 0.31; 0.17 | 0.21, 0.19, 0.10 |
| Normal 3 s after | No, yes, yes | Each time |

Three runs of the build just before gave 55 to 68% at four times. That build wrote a trace, and its window recovered more slowly; I did not find which of those it was.

In the [simulation under load](../test/sim/load), a small step behind a large one was credited with the speed of both. The window then grew fivefold, and the next step took 800 ms.
Counting from the start of the large one raised the share of capacity certified on one machine from 81% to 88% at twice the capacity, and from 71% to 81% at four times.

## What failed

- **A rate that grows without limit as the wait shrinks.** It was to replace the doubling. Each lull then let the whole flood in, and the next three seconds were refused.
- **Starting to refuse when the bucket is a quarter full.** A bucket whose rate has just risen is nearly empty by that measure, so a distant committee cost 0.05% of spends. The mark is now tied to the usual rate.
- **A share only when more is offered than was served.** On one machine the gateways' windows hid the flood from the leader, whose rate was zero while the share stayed at nothing.
- **Comparing the offer with what is being attested.** A sick leader attests less, so it looked flooded and kept the lead. The comparison is now with a peak that fades over 30 s.
- **Excusing a new leader's inherited queue.** It then looked as if the move had helped, and the lead moved again.
- **Counting a replica's lag twice** against a new spend's ten rounds. It changed nothing, as a replica learns of its lag only once the round is stored.

## Slow disks

With every sync of a shard at 500 ms, admission was not the fault. The leader built nothing until the newest certified round was on its disk, and by then there was a newer one.
It took a step every 3 to 5 s. The agendas already name the cuts of those rounds, so it now keeps them and builds on.

| Of 18,000 spends | Expired | Refused | p99 |
|---|---|---|---|
| Before | 466 | 1,457 | Endless |
| After; two runs | 0 | 0 | 4.6 s; 3.5 s |

With syncs of 1.5 s in the simulation, keeping two rounds' cuts lost 4.9% of spends, and keeping ten lost 0.3%.

## What is left

- Those 0.3%. Marking then takes four rounds, and a spend that is taken between two spells of refusing can expire.
- In one run of six at twice the capacity, the lead moved several times and nothing was refused, so waits reached 7 s. Each new leader starts with no history of what is offered, which is my guess at the cause.
- A refusal waits for a follower to say that it is no retry, and on a full core that can take over 0.2 s.
- A lookup of a lately certified state always passes, and I suspected those of taking the core. Holding them at 1,400 a second gained nothing: 78 to 96% at four times.
- When gateways and replicas share a full machine, the proofs wait at the gateways. The leader hears of that two seconds late.

## A stall is not an overload

Just after a recovery, a test's lone spend was refused as *overloaded*, in 4 runs of 16 on a starved machine with rounds of 250 ms. A trial build logged each verdict.
The clients had saved up about 1,500 spends. The new leader had seen no load, so it took 512 a second as usual, and its first steps were slow. A queue of 668 then counted as five rounds, and the rate was zero.
In another run it was zero behind 26 spends, since one step had taken 0.7 s. The wait alone cannot tell a stall from an overload. My first guess, a replica's lag, was wrong: the logs showed none.

Now, while under 4,096 spends a second are offered and there is no flood, a spend that may not come in is sent round again after 500 ms. A shard that really is slower than that gathers copies, and they make it a flood.
Short memory and a backlog that is about to expire still refuse at once. The same test then passed 18 runs of 18. On the simulated clock a stall of 3.5 s refused 80 of 501 spends before, and none after.

Three other ways were weighed, and not built:

- **Taking the spends while little is in hand.** A shard that is slow for good would let them expire.
- **A higher floor for the usual rate.** It does not help when one step is late.
- **Sending them round at once.** A gateway tries again after 50 ms, so 200 spends would look like a flood.
