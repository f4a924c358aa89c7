# A slow committee, and the memory of a spend in flight

With certification at 1.5 s and 135,000 spends a second, a replica near 290M leaves under 2 GiB refused 23%, between the spells too. A spell of 3 s keeps four seconds' spends in flight, and a failure of 3 s up to seven.

## How it was measured

One quiet machine of 8 cores cannot carry that rate, but memory follows the size of a round and not its length. So it ran one replica of a real tree of 270M to 289M leaves with every time stretched four or five times: `--round 5s`, `--certify-delay 7.5s` and 27,000 spends a second. A lower cap stood in for a larger tree. The old program refused 23% there too. Its leader gave memory as the reason for under half, and the machine was short of processor in that run, which stretched time least and had the most retries. Heap profiles were taken in the spells.

A small tree under a small cap is a poor stand-in, because an overlay's paths shrink with the tree. Stretched time has its own fault: it hides the scratch memory of many cores, about 50 MB, and what a burst costs in processor time.

## Where the bytes were

The room was worked out from 900 bytes a spend and 200 MiB fixed. The sum was about right, and both parts were wrong: the fixed part is over 400 MiB at this rate, and a spend's cost depends on where it is.

| On a leader, bytes a spend | Before | Now |
|---|---|---|
| **In the log** | **about 230** | **about 160** |
| Its leaf, in the entry | 72 | 72 |
| The map of pending states | 100 | 26 |
| Its waiter; the index for lookups | 20; 30 to 40 | The same |
| **In an overlay, more** | **635, and the witness** | **410 to 520** |
| Changed nodes and buckets | 417 | 299 |
| Its leaf again, with what its proof needs | 108 | 108 |
| Opened buckets, kept as hints for followers | 110 | 48 MiB for all overlays |
| The witness, until the round is sealed | 450 | 24 MiB of a slice's attested steps |

A follower holds the leaf and the index, and builds one round at a time. Its heap was about half the leader's. A certifier stayed under 560 MiB through every spell, and was left alone.

The fixed part is 96 MiB outside the heap, an eighth of the heap for garbage, 70 for the five recent rounds, 32 each for the log's cache and the buckets', 20 for the store's directories and 70 to 115 of scratch.

## Changes

The tree's figures are from `BenchmarkRound` at 290M leaves, with 135,000 inserts in five steps: medians of three alternating runs on the quiet machine.

| Change | Gain by itself | Cost |
|---|---|---|
| Each step is joined to its draft, leaving out what it replaces | 417 to 299 B an insert | 0.7 µs an insert on the leader. The last step takes 14.7 ms on 8 cores, not 11.0 |
| A node over two buckets keeps no hash | 1,114 to 1,013 MiB | About 0.2 µs an insert and 0.2 a proof, which is within the runs' spread |
| Buckets are padded to 8 bytes, not 16 | 1,015 to 983 MiB, with one step a round | Folding takes 1.14 µs an insert, not 0.91 |
| Four bytes of an ID lead to a pending spend | 50 to 13 MB, with 500,000 pending | A second map, for the rare IDs that share them |
| The memtable gives way sooner, down to a 24th of the tree | 167 to 52 MB at the end of the run; nothing under about 270M leaves | By the store's model, up to twice the writes |
| Attested steps are dropped past 24 MiB | 156 to under 35 MB in a failure | A seat that lost one sits that slice out. A shard under about 50,000 a second drops none |
| Hints are bounded | From 96 MB in a failure, to at most 48 | Followers read more buckets during a spell |
| Overlays may hold half of the room, and the rest waits in the log | A backlog costs a quarter as much past that point | Catching up is limited to that many spends a pass through the committee |
| Signature scratch outlives collections | 1.85 of the 11.9 GB that a capped leader allocated | None |
| A heap that looks full is collected and measured again | Not measured alone | |

A subtree also kept any arena that it had once needed, so one large round made all later ones as large. It now keeps only one that was nearly filled.

| Stretched runs, with a slow spell and two failing ones | Refused |
|---|---|
| Before, at 270M leaves | 23% |
| All but the padding, the hints, the scratch and the second measurement, as at 330M | 1.0%, of which a ninth was for memory and the rest the gateway's own |
| All but the padding, as at 326M | 0.4%, all for memory, in the second or two after each spell |
| All, as at 333M | 0.12%: one stretch of 200 ms for memory, which was 0.6% of the slow spell. None between spells |

The process never came within 85 MiB of its cap.

## What bound next

**The burst of proofs.** When a spell ends, three rounds are certified at once. Their proofs take over half a round, which counted as late work: the leader refused spends and then yielded, and a move under such a backlog cost far more than the spell. A proof now counts as waiting only if the burst goes out more slowly than its spends came in. The simulation's `slow-committee` moved the lead in one seed of four before, and in none of eight after.

**The processor.** On the 32-core machine, with three replicas of 40M leaves under 950 MiB, 90,000 a second passed the three spells with none refused. At 135,000 no run was clean, and none could be believed: other work kept the load average above 60, and `bench` sent over a second late. In the last two the leader refused nothing for memory, but gateways fell behind, the lead moved, and retries of spends older than five rounds then filled the queue of disk reads. At 120,000 a failure of 3 s was ridden out with 638,000 in flight, but the shared disk stalled for seconds at other times. The full rate is yet to be shown on a quiet machine.

## Not built

- **Bounding the recent rounds by leaves.** It looked necessary after a failure, when rounds are three times as large. But those leaves have just left overlays, where they took four times as much, and a proof of one that was dropped would need a read.
- **Leaving out the hashes of an overlay's single-child nodes,** two thirds of it. The next round needs them as siblings, and would work out up to six hashes for each.
- **Less room outside the heap.** 90 MiB of the cap always went unused here, but version 2 of control groups also charges it for socket buffers.
