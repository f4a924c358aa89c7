# Trimming the calm wait

**The problem.** Across four sites the p99 was 1,367 ms in steady seconds, and the aim is 1,350 with a load's start included. [The account of that wait](where-a-calm-wait-goes.md) left 30 ms unexplained after the certificate, and blamed the start on memory without proof. None of the changes below had been run on many machines when this was written.

## Each change

We simulated that layout: 12 shards, 8 gateways, 150,000 spends a second, and replicas of two cores. *Even* gives seats 2.5 cores, and each message 0.5 ms of jitter on average. *Rough* gives them 1.3 cores and 2 ms, and comes close to the machines. Cells are the p99 in ms, as the mean of four seeds of 16 s. Seeds differed by up to 12 ms.

| Added to those above | Even | Rough |
|---|---|---|
| Before | 1,316 | 1,344 |
| The oldest entry is proved in jobs of 256 | 1,284 | 1,313 |
| Upkeep waits for the first proofs from 2,048 leaves, not 16,384 | 1,280 | 1,308 |
| Young proofs wait for one round trip | 1,274 | 1,298 |
| The last step starts sooner, takes the last beat, and allows for the detour | **1,256** | **1,279** |
| That, but it does not start sooner | 1,266 | 1,288 |
| That, and nor does it take the last beat | 1,272 | 1,298 |
| All but the detour | 1,266 | 1,301 |

The median and the simulated processor time stayed the same. A load's first 4 s gained only 35 ms.

**The unexplained time was the order of proofs.** The spends that have waited longest are in the entry after the cut-off, which is the largest. One job proved all 2,048 of them, beside three jobs of younger ones and the tree's upkeep, whose threshold was set for a single shard. The simulation overstates the first row, perhaps twice: it sends nothing until a job ends, and a real job sends every 128 KiB.

**Near shards' young proofs also came before far shards' oldest,** and filled the gateways. Making them wait costs the median 23 ms, and nothing within one site. The gain is understated, as the simulation has no inward links and its clients verify nothing.

**The last beat nearly always missed its round.** The cut-off was planned so that the quickest screening gave an entry just old enough for the last step. The step also started only as early as its own time required, so the round waited for the later of two uneven things. It now starts a few ms after the entry is logged.

**A cosignature takes a detour** if no follower is in the sequencer's site: 15 ms, or 30 if the leader is there. Leaders timed their last step by the offer alone, so those shards held up the rest. A sequencer that is a follower did not even get its own shard's cosignatures, except through the leader. That cost up to two hops by count. The sequencer led in all these seeds.

| Tried on top, and dropped | Even | Rough | Why |
|---|---|---|---|
| Early steps take unmarked entries too | +6 | +6 | One came just before the last, and delayed it |
| No step in the last 30 ms | +2 | +1 | |
| Early steps start by a timer | −2 | −1 | 0.2% more processor time. Before the other changes it gave 3 to 5 |
| And are staggered by shard | 0 | 0 | We had expected 10 to 15 from these two |
| A fixed margin of 20 ms for the last step, not a quarter | −4 | −2 | Far or sick shards need the quarter |

We did not stop waiting for the sixth and seventh votes, since stored proofs would outlast fewer replacements for 4 ms. Nor did we gather leaders in one site, or excuse a slow leader at a load's start: that move did not recur in the simulation, and costs five minutes' p99 about 2 ms.

On real processes, with three shards and 7,000 spends a second on four cores, the p99s were 1,321, 1,316 and 1,331 ms before, and alternately 1,288, 1,290 and 1,293 after. Entries are small there, so the order of proofs matters little. Processor time did not rise, and streams had 3% more writes. At 10,000 a second those cores were full, and the runs show only that: 1,797, 1,382 and 2,022 before, and 1,352, 1,475 and 2,847 after.

## The first touch of memory

On our virtual machine, touching 512 MiB took 0.4 to 0.76 s where the pages seemed never to have been used, and 0.02 s otherwise. A seat's heap grows by 1 GiB in a load's first seconds, so each new huge page stops a check or a read for 3 ms. Pages that were given back stayed quick, and three of the next four blocks got them.

So a node now touches up to 2 GiB as it starts, and gives it back. That costs up to 3 s of one core, once. To keep the pages would cost every idle node that memory. Reusing witnesses' buffers would not help, as seats keep those for 16 rounds, which is why the heap grows. A host that takes free pages back undoes it.

## Two followers that stand together

A site that turned 600 ms slow sometimes cost over 3 s on real processes, and never in the simulation. With 3 ms of jitter, one seed of 160 gave 3.28 s. The followers noticed the silence one tick apart, which undid their stagger of 40 ms. Their pre-votes crossed, each granted the other's, and both claimed the term. With a site gone a claim needs every seat that is left, and each had its own site's. Their next tries are drawn within 50 ms, so they crossed three more times.

A replica that has just asked now ignores a pre-vote with the same log and a worse rank. The worst of the same seeds is then 2.67 s, and the mean 2.12 as before.

## A slow site still misses

We took that for the cause, and were wrong. On real processes, four new networks each had one site turn slow, and gave a p99.9 of 3.02, 3.48, 3.07 and 3.53 s. In the two whose logs we read, the election took under 0.3 s. Every late spend was of one shard, and came on two of eight streams or from phones: one gateway's share. Those were answered together, 2.5 s after the new leader began.

That is about four slow crossings. A data lane connects at its first message, so the slow site's gateway probably spent them on handshakes with a replica that it had never sent to. It would explain why only a network's first faults missed, and why the simulation, which has no connections, never did. The lane closes after five idle minutes, so an old network would miss too. [Keeping those lanes open](cold-links-and-a-hasty-refusal.md#links-on-standby) ended the misses.

Four such networks at once on four cores starved each other, with medians of 2 to 5 s, and show nothing about this.
