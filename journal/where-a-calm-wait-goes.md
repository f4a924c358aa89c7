# Where a calm wait goes

**The problem.** The aim is a p99 of 1.35 s over five minutes. [The second run on many machines](four-sites-on-many-machines.md) had a median of 425 ms beyond the wait for the round, where the hops come to about 200. This entry accounts for it from that run's metrics, logs and profiles. It is one run, of 75 s.

| Seconds of load | p50, p99 in ms | Over 1.35 s |
|---|---|---|
| 0 to 10 | 1,044, 1,633 | 17.6% |
| 10 to 30 | 945, 1,500 | 6.4% |
| 30 to 75 | 899, 1,367 | 1.8% |
| Five minutes, if the rest were like those 45 s | 906, 1,398 | 2.7% |

So about 20 ms must go in steady seconds, and 50 with the start. **The first 30 s alone use all the late spends that five minutes allow.**

## Stage by stage

These are means in steady seconds, for a round's oldest spends. A hop is 15 ms, or 11 on average where its ends may share a site.

| Stage | Hops | ms | How we know |
|---|---|---|---|
| The last beat's gap, the way to the leader, and screening | 11 | 25 | Estimate |
| Log and mark | 60 | 76 | Measured. A sync takes 2 ms |
| The cosignature or the rest of the last step, and the offer | 30 | 45 | Estimate |
| Waiting for the slowest shard | 0 | 15 | Offers came 31 ms after the close, some not final, and the header at 51 |
| Prepare, lock and commit | 90 | 106 | Measured: 35, 33 and 38 |
| Announce, apply, prove, and reach the gateway | 22 | 63 | What is left. Applying takes 2 ms of processor time. About 30 ms is unexplained |
| **As the gateway sees it** | 213 | **330** | Measured |
| The gateway's hold, its sockets, and `bench` | 0 | 30 | The clients' waits less the gateways' |
| **As the client sees it** | | **360** | Measured, at the 95th percentile |
| For the median spend: later proofs, 15, and a longer hold, 25 | | 400 | Measured |
| With seconds 5 to 30 | | 425 | Measured |

We took the median for the length of the path, and that was wrong: 40 ms of it is deliberate. No stage is broken. Most take 15 ms more than their hops, on machines that each used about twice the cores that their node did, or more, for tunnels and theft.

**Steps are the furthest from their floor:** 107 ms on average, of which building is 10 and checking 37 to 81, by seat. A seat uses only 1.1 cores of 4. But all twelve leaders step together, so it gets half of its 81 MB of witness at once. Quicker steps alone would gain little, since the mark and cosignature run beside the last one and take nearly as long. They would narrow the spread, which is what the header waits for.

The quickest shard's leader was beside the sequencer, and its mean wait was 54 ms under the whole. The leader with one of the slowest processors was 46 over.

## The start and the spikes

| Second | p99, s | Cause |
|---|---|---|
| 0 | 2.1 | Shard 6's lead moved as *slower*, 0.4 s into the load. The others had about 1.6 s: steps took 250 ms, as on cold connections below |
| 1 to 9 | 1.45 to 1.6 | Checking took up to twice as long, and headers came at 63 to 112 ms. A later load on the same processes had normal steps at once. So we suspect the first touch of each seat's 1 GiB, but have no profile of it |
| 10 to 30 | 1.4 to 1.55 | Two seats were still slow at times. Clients also saw about 20 ms more, beyond the gateways' waits, than later |
| 19 and 45 | 1.75, 1.4 | Shard 8 alone, with no step lost. Not explained |
| 23 | 2.2 | Shard 9's leader built and marked twice as slowly, lost steps, and yielded |
| 61 and 62 | 1.4 | Shard 2 lost steps as our profiling began |

## Suspects

**Not the collector:** it took about 0.5% of each role's time, or less. **Not syncs:** 98% of leaders' took under 8 ms. **Not thread fitting,** except in a load's first 125 ms: by its rule, these nodes then run all their threads.

**TCP costs 200 ms once, and little afterwards.** We replayed one connection's bursts through a tunnel that delays each way by 15 ms, for 22 rounds, three times. Cells are the runs' medians, in ms until the last byte arrives. The machines probably used BBR, as ours does, and their packets were of 60,000 bytes. Our machine was crowded during the worse runs.

| | The very first step | A round's first step, 1.7 MB | Its last, 0.3 MB | The oldest proofs, 0.17 MB |
|---|---|---|---|---|
| BBR, packets of 60,000 | 185 to 218 | 31 | 18 to 23 | 16 |
| CUBIC, the same | 176 to 279 | 48 to 52 | 16 to 17 | 16 |
| BBR, packets of 1,500 | 243 to 266 | 33 to 57 | 18 to 20 | 17 to 22 |
| CUBIC, the same | 242 to 247 | 85 to 183 | 17 to 26 | 17 to 28 |
| That, with `tcp_slow_start_after_idle` off | 241 to 370 | 23 to 26 | 17 to 32 | 17 to 19 |

We expected slow start in every round. It comes only with CUBIC, and mostly in the first step, which has time to spare. So nodes set no congestion control. A network with CUBIC, small packets and much larger steps has not been tried.

## What was built

A gateway held each proof on a stream for half of its lead over the round's oldest, to share writes. That leaves the longest wait alone, but can double the spends that are past any mark near it. The simulated load ignores holds, so it never showed this. We compared rules in a small model of one stream, with 37 proofs a round and the shards' spread from the run:

| Hold, for a lead of *L* ms | p99 in steady rounds, and in uneven ones | Writes a round |
|---|---|---|
| *L*/2, as before | 1,342, 1,384 | 9.4 |
| *L*/4 | 1,337, 1,377 | 10.1 |
| **(*L* − 50)/2, chosen** | 1,333, 1,374 | 10.9 |
| (*L* − 100)/2 | 1,332, 1,371 | 12.6 |
| None | 1,332, 1,371 | 44.2 |

On real processes, with four shards and 3,750 spends a second on 100 streams, writes rose by 4 to 6%, and the gateway's time by nothing that showed. The p99s were 1,262, 1,341, 1,347, 1,382, 1,275 and 1,257 ms before, and alternately 1,283, 1,216, 1,388, 1,167, 1,216 and 1,239 after. That machine was too crowded to show 10 ms.

## Remedies not built

[A later entry](trimming-the-calm-wait.md) tries these, and finds the unexplained time. Gains are estimates for the p99 of five minutes, and overlap. The first and third turn on the seats' real memory and cores, so only many machines can measure them.

| Remedy | ms | Cost or doubt |
|---|---|---|
| Seats touch their heap when they start, or reuse the witnesses' buffers | Up to 25 | First profile a load's first seconds. Idle seats would hold the memory |
| Prefer a leader in the sequencer's site | 15 to 25 | Losing that site would move nine leads and the lease at once |
| Stagger the shards' early steps, and start each by a timer. There were 4.1 a round, where halving gives 5 | 10 to 15 | Unequal shares cost more hashing |
| A follower cosigns before the mark, or seats send commit votes to leaders | 15 each | Both change consensus, and [were judged unsafe](the-wait-across-sites.md) |
| Do not wait for the sixth and seventh commit votes | 3 to 5 | Stored proofs would outlive fewer replacements |
| Move no lead for slowness in a load's first second | 2, and the first spike | A sick leader stays a second longer |
| One more beat, 6 ms before the cut-off | 3 | A tenth entry |

The next run should also time a round from its certificate to its first proof at a gateway, and the last step apart from the others. Those are the two largest figures above that nothing measured.
