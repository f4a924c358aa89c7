# Refusing a first send at once

**The problem.** At four times the capacity, refusals took seconds, and each went through a dispatcher and [asked a follower](accepted-questions.md).

**Method.** The load simulation, and `benchmarks/run overload` with a surge of 16 s on streams. The servers had two cores and `bench` two, on a machine with a load of 40 to 150. The capacity was taken as 18,000, and not measured. One build gave 129% of it and then 62%, so **the real runs rank nothing**. A model did the work.

## Decision: withdrawn

The mark described below was built, and then taken out again. A wallet that is restored from a backup calls its retry a first send. A busy gateway then told it *refused* for a spend that another gateway had accepted, where the fifth release would have asked the shard. That is a weaker promise, and we saw so only while writing it into the manual. The gain was 3 to 10 points in simulation, and real processes showed none.

## What was built

A client marks a spend as a first send if it could have held it back itself: no other send of the state is under way or unsettled. A gateway with no room refuses that in the stream's reader. Retries, lookups and unmarked spends are asked about as before. Dropping the inquiry altogether was not built, as polls of accepted spends would then fail in every surge.

| % of capacity certified | Before | After |
|---|---|---|
| `gateway-surge-10x`, two seeds | 83, 85 | 93, 97; on three more, 89, 91, 94 |
| `surge-4x`, two seeds | 84, 86 | 86, 90 |
| Real processes, alternately | 96, 44 | 78, 68 |

Refusals' p99 did not move: 3.4 and 3.6 s before on real processes, and 2.4 and 3.6 after. So I was wrong that the hop made them slow. Only the Go SDK's streams set the mark so far.

## What a surge showed

The gateway used 0.4 of the two cores, and refusals were not among the large items in its profile. The loop swings. Clients hold back, the queue goes, and the limit lifts. Some 55,000 spends then come in within a second, and the certifiers' work starves the gateway.

A fifth of refused clients poll or retry each second for 15 s, so those soon outnumber new spends. The benchmark left out the spends that such a retry got certified, which were 4 to 10 points of capacity. It now counts them, and prints the old figure too. The figures below are old ones.

## Not kept

Both are in "Try a gateway rate that rises slowly, and refusing lookups before spends".

| Design | Simulated | Real |
|---|---|---|
| A rate that falls while reading is late, and rises by a tenth a second | `gateway-surge-10x` fell to 47 and 54%, as a lower rate does not shorten the reading there | 83%. It stopped the swing, and refusals took 60 to 270 ms for 7 s. But it was not calm 12 s after |
| Lookups beyond a fifth are refused first, and clients hold them back separately | Run only with the first. No scenario has refused clients who poll | 61 and 102%. With the first, 93 and 62% |

The first is the only thing that has brought refusals near their mark. Try it on a quiet machine, with the measured pace as its floor, and give the simulation's refused clients their polls first.
