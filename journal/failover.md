# What a change of leader costs

## The problem

The aim is a p99 of 1.5 s over the 20 s around a leader's failure. That lets a fifth of a second's spends be later. The oldest spend may already have waited a second, so the whole change must take about 0.65 s.

Unless they say otherwise, the figures are from a whole network and `bench` on one quiet 8-core virtual machine, at 22,000 spends a second. One or two cores are then idle, much as on the 32-core machine at 150,000. That one was busy with other work: `bench` sent seconds late there, so it gave only the lengths of single steps.

## The timeline

We logged every step, build, close and seal, on the program as it was.

| Part | 8 cores | 32 cores, about 130,000 a second, overloaded | Floor |
|---|---|---|---|
| Noticing a killed process | 80 to 135 ms | 250 ms | A round trip |
| Noticing a silent machine | 600 to 640 ms | | The longest gap of a live leader |
| Pre-vote, claim, vote and first mark | 10 to 70 ms | 30 ms | Four round trips and three syncs, and 40 ms if the preferred replica is the dead one |
| Applying the last round, if its hint had not come | 50 to 105 ms | 240 ms | None, if the hint had come |
| The map of pending spends | 3 to 10 ms | 10 to 65 ms | |
| The first slice, until sealed | 65 ms for a third of a round's spends, 370 for a whole round's | 400 to 490 ms | About 150 ms: one build and one check |
| Proofs of spends that a silent leader had accepted | Up to 1 s | | A lookup |
| Spends that waited at the gateways | A whole round more | | |

We expected the map, the overlay and a second screening of resent spends to matter. They do not: gateways never send an accepted spend again. A killed process's connections close late, probably because the kernel frees its memory first.

## The changes

**A gateway asks a deposed leader nothing.** It fetches the proofs that a lost leader owed by lookups, and sent those to the silent leader: its last status was the best of all, and stood for 1.5 s. We found this only because a shorter silence made the waits *longer*, 1.6 to 1.85 s against 1.3 to 1.6, though the rounds were on time.

**The second round comes after half a round.** The first closes at once, just before the gateways have sent what they kept. Holding it back for those would delay the oldest spends. Keeping the old grid would help only at some phases, and was not built.

**350 ms of silence, not 600.** We logged every long gap between a live leader's messages. There was none of 200 ms with the 8 cores offered four times their usual load, or on the 32 at a load average of 140. With all three replicas on one core and flooded, gaps reached 300 ms, and once passed it at one follower. So 300 is too near. A false alarm needs a majority, and costs one change of leader.

**A replica's own pauses count in its cost.** Stopped for 75 ms in every 100, a leader kept the lead, with a p99 of up to 2.2 s. Its syncs and probes fitted between the pauses.

| Measure | Result |
|---|---|
| Twice the lateness of the 125 ms pulse | Moved after 1.4 s in one run, and never in another. The pulse often falls between pauses, and a leader is judged by its best of three |
| Three times the lateness of the log's 50 ms tick, added to the delay | Moved after 0.39 to 0.51 s in four runs. But in the simulation a returning replica made the leader 27 ms late, which its syncs showed too, and the lead moved again |
| **The larger of that and the delay** | Chosen. Moved after 0.40 to 0.63 s. At four phases, the p99 over 20 s was 1,108, 1,211, 1,331 and 1,546 ms |

## Each change's gain

The longest wait in the simulation's `leader-silent-mid-round`, which fails without any one of the three:

| All | Asking the silent leader | A whole second round | 600 ms of silence |
|---|---|---|---|
| 1.05 s | 1.87 s | 1.37 s | 1.24 s |

With real processes, the leader was stopped for 5 s, once at each phase. These are the p99 over 20 s, in ms. Nothing was refused.

| Time after a certificate | 0.05 s | 0.25 s | 0.45 s | 0.65 s | 0.85 s |
|---|---|---|---|---|---|
| Before | 1,587 | 1,623 | 1,679 | 1,731 | 2,048 |
| After | 1,065 | 1,055 | 1,057 | 1,139 | 1,372 |

## The return

At 50M leaves we killed four leaders, 10 s apart, and started each again within a second. The last then came back on an old disk, with the log's tail cut to 32 MiB so that it had to copy. Nothing was refused, and the p99 over the 70 s was 1,262 ms. The host took up to 1.7 cores meanwhile.

| Return | Ready after | Its steps |
|---|---|---|
| On its own disk | 1 to 4 s | 0.5 to 0.9 s to load the outline. The rest replays 4 to 15 rounds, on two cores |
| On an old disk | 10 s | 2.8 s to fetch a million leaves, 6 s to hash all of them again, and 1 s to replay |

On the 32 cores, a round of 150,000 spends took 0.3 s and four cores to replay, against 0.1 s for a follower that has the leader's hint. A copy of ten million leaves took 7.4 s, and hashing 50M then took 3 s. So by calculation an old disk at 200M takes 30 to 40 s. We did not reproduce the 106 s that had been seen. A replay gains only what is left of each second, so it grows quickly on a machine with no cores to spare.

We changed none of this. These were rejected without being built:

| Option | Why not |
|---|---|
| Load the old outline, and insert the fetched leaves round by round | A round costs 1.2 core-seconds, and hashing 200M leaves about 57. It gains only within 47 rounds, which the log nearly covers |
| Copy a peer's outline, and check the leaves after the start | The replica would count as ready with leaves that nobody has checked |
| Load at a low priority | It does nothing between containers or sessions, and a starved thread would hold up the collector, and so the log |

A copy of over 5 s logged that its shard might be on old or empty disks. That now needs rounds to have stopped.

With a tenth of 20,000 spends a second hostile, at 20M leaves, the p99 was 1,103 ms and no honest spend was refused. That was before these changes.

## What is left

- A leader that starves just before a close still misses the aim in the simulation at 150,000 a second, with about 1.8 s. Noticing takes three pulses, and its successor builds the whole round again.
- No run was made at 150,000 a second and 200M leaves on a quiet machine.
- The first slice takes over twice its floor. It is built in three or four steps, while the spends that waited are screened and checked on the same cores.
- Nothing bounds the cores that a returning replica takes, which matters only where it shares them with a leader.
