# Real traffic at the peak: where it stands

The parts have their own entries: [the load generator](uneven-traffic.md), [old states](old-states.md), [the lead](one-policy-for-the-lead.md), [a shard's floods](shard-floods.md), [questions about accepted spends](accepted-questions.md), [a slow committee](slow-committee.md), [failover](failover.md) and [the rules](rules-under-load.md). This one has the runs of the whole, and what they found. [The manual](earlier-figures.md#uneven-traffic-and-faults) has the figures of the 32-core machine.

## The processor binds

On the day of these runs that machine was slow, and never quite idle. At a plain 150,000 a second, in one run each, 117731d took 129 µs a spend with a p99 of 2,171 ms, and this code 124 µs and 1,695 ms. It had taken 98 µs on a better day. With `bench`'s 7.8 cores that is 26 of 32, so bursts, spells and faults at that rate only queue. The kernel has 30% of the profile, and over a third of `bench` is writing requests one at a time. No rule of admission can mend that. Fewer messages can.

## Old against new

Alternately, on a quiet 32-core machine without IFMA: 117731d against 24ee91e, 80,000 a second, 60M leaves, 35 s a step. Neither refused anything.

| | 117731d | New |
|---|---|---|
| Plain: µs a spend | 218, 199, 195 | 196, 194, 209 |
| Bursts and old states: p99, ms | 1,139, 1,093, 1,091 | 1,137, 1,091, 1,108 |
| The same: replicas' cores | 7.4, 6.9, 7.0 | 5.7, 5.6, 6.2 |
| Slow committee: p99 | 3,789 each time | 3,830, 3,820, 3,820 |
| Leader killed: p99 of the worst 20 s | 1,308, 1,244, 1,249 | 1,277, 1,308, 1,316 |
| The same, over the whole run | 1,193, 1,134, 1,119 | 1,206, 1,234, 1,252 |

So a killed leader costs about 100 ms more than it did. The cause is not known.

A sick machine was tried once each on 23 machines, at 150,000 a second with four spends in five as single calls. The generators sent 0.1 to 2.2 s late, so neither build met 1.2 s, and the comparison is weak. Each cell is the range of p99 over four generators.

| A leader's machine | 117731d | New |
|---|---|---|
| Healthy | 1,382 to 1,475 | 1,290 to 1,372 |
| Disk at 100 IOPS | 1,608 to 1,853 | 2,048 to 2,796 |
| 200 ms of delay | 1,510 to 1,644 | 1,690 to 2,847 |
| Link at 200 Mbit/s | 2,360 to 3,789 | 1,546 to 2,268 |

## Two faults that only drawn mixes showed

Three drawn mixes refused 3.3%, 3.3% and 0.2% of their spends, though the leader shed none. Both causes were in the gateway, and both needed a disk that was full of old lookups.

| What we saw | Cause | Change, and its gain |
|---|---|---|
| Up to 80% refused in a run's first five seconds | The gateway judges its link by its quickest answer. As the run before ended, only old lookups were left, each 2 s late, so it cut its rate to their pace | Only answers that show no leaf count. None refused in those seconds |
| 0.4% refused throughout | A refused lookup counted as shards being full. A caller with many old lookups and replays then counts as wasteful, and loses spends too | Only a refused spend counts. None refused, in one run of another mix with 5% of its lookups refused |

Our first guesses were the shard's share, and the limit on a stream's unsent bytes under uploads. Neither had fired. Our first fix, to cut no rate while nothing is offered, broke the tests of gateways that are really behind.

## Still missed

- **Faults.** Nothing is refused, but the worst 20 s have a p99 of 1.5 to 3.0 s, against 1.5. A starved leader takes about two seconds to leave, and its successor builds the whole round again.
- **Hostile traffic** filled the cores: 10.6 for the replicas. Not profiled.
- **Surges** on one machine, and at a gateway on one core.
- **The rules are not fewer.** Triggers that end a term went from 16 to 12, but constants from 84 to over 120.
