# No outage begins in a surge

**Decision.** A surge begins as soon as a rise in the load has built a queue, and outlasts its last refusal by 10 s while the load stays raised. No outage begins in one, and its rate does not become the shard's usual rate.

## The problem

At 3.3 times its capacity on streams, a network certified 43% of that capacity, with troughs where the lead moved. The simulation's surges did not show it.

We guessed that the policy stopped excusing the leader: after about 25 s the surge's own rate has become the usual one. That is true, and is mended too. But a trace of each pulse on real processes, with one shard and all seats on one core, showed something else.

| Seconds into the surge | What the leader did |
|--:|---|
| 1.5 to 3 | Its queue passed a second. It had refused nothing yet, as a burst is let through |
| 3.2 | Its own loop ran late, so its probes did, and it took five seats for silent. That is an outage, which excuses the queue and sends spends round again where they would be refused |
| 8.7 | It first refused spends. For 7 s it then worked well |
| 15.4 | Its clients held back, and 1.5 s without a refusal ended the surge. The next wave made a new outage, and each late pulse renewed it. With waits of 2 to 7 s it refused nothing |
| 22.9 | It missed its heartbeats, and was deposed |
| 23.6 | Its successor yielded as *slower*, before its term had begun |
| 25 | The first leader was back, with an excuse of nearly 5 s for the rounds that the moves had cost |

So the trouble began with an election, which no policy could have prevented. The rule that no outage begins in a surge was there already, but a surge began only with a refusal, which the outage prevented.

The successor was judged with neither the surge nor the outage, as both were read only once its term had begun. They are now read from the gauges, which every replica keeps.

## Results

`benchmarks/run -cases '^sale-streams' overload` with a stated capacity of 7,500 a second, for a minute, on a shared machine. `bench` fell behind in all three, by 4.1, 0.3 and 0.8 s at p99, so by its own rule none counts. The changes were not measured apart.

| | Moves | The worst 10 s, % of capacity | Unknown, % | Refusals' p99, ms |
|---|--:|--:|--:|--:|
| Before | 6 | 9 | 15 | 12,210 |
| Any stage that is behind prolongs a surge by 10 s | 0 | 128 | 0.03 | 691 |
| Only a refusal does (kept) | 0 | 60 | 0.04 | 1,603 |

In the last run's trough every stage slowed at once, with no outage and no move, which looks like the host.

The second row was dropped by reasoning. On rough machines some stage is behind for a moment every few seconds. After a step from idle to the peak the surge would never end, and the loss of a site would then be refused as an overload.

## What it costs

A real outage within 10 s of a surge's last refusal is not excused, so its backlog is refused sooner.
