# A switch under load

## The problem

[Switches](switching-programs.md) had been tried at 3,000 spends a second. One run at 100,000 a second, with 200M leaves on 32 cores, had 285,203 of 12.1M spends refused and 361 unknown. Its gaps between rounds were 1,735, 2,453, 3,208 and 2,881 ms, for the switch, back, forward and the finish. A light run with a site dead had a gap of 3.1 s. The mark is no refusal, and under 3 s.

That run kept no logs. So `benchmarks/run upgrade` now gives each pause by stage and each refusal by reason, and puts the clients' record through the promise checker. A whole record would take 36 GB, so it keeps the subtrees that hold about a million spends. `bench` checks every answer itself.

## The pause on four cores

20M leaves, three replicas under a cap, and a certifier, a replica and a gateway dead. The machine was busy, and each column is one run of four switches, at 15,000 a second. Times are in ms.

| Stage | Before | After |
|---|---|---|
| From the last round's close until a replica leaves | 300 to 410 | 560 to 680 |
| Until the next program starts | 390 to 520 | 23 to 41 |
| The rollback guard's poll, and opening the log | 70 to 140 | 410 to 1,020 |
| Opening the leaves and the tree | 140 to 220 | 210 to 280 |
| Electing a leader and a sequencer | 100 to 410 | 120 to 500 |
| The gap between rounds | 1,552 to 1,865 | 1,743 to 2,530 |

**So these cores show no gain in the gap.** In the second run they were overloaded: `bench` ran 19 s late, against 2 s. The old process now frees its memory on the same cores on which the new one starts. Neither run refused a spend. Only a run at 30,000 a second, which is past their capacity, did.

## What changed

**A replica's slow end** had been left unexplained. Its threads' kernel stacks showed 85 ms in destroying the contexts of asynchronous reads, and 270 ms in freeing 680 MB. A capped replica's heap has small pages. But a thread lets go of its memory before that is freed, and only once it can run no more and has no system call under way. `/proc` shows that, so a spare starts as soon as no thread of its predecessor has any code. Where it cannot tell, it waits as before.

| Other way | Why not |
|---|---|
| A lock around every write, taken for good at the end | The roster, the stamps and the archive are written past `sys/disk`. One forgotten writer would be two writers of a folder |
| The node stops itself, and the keeper sees that | At the first switch there is no keeper yet |
| Huge pages for the heap | A capped replica counts on giving small ones back |

Alone it gained nothing: the new program then waited as long for the admin port, which the kernel closes after the memory. A node now closes its ports as it leaves. Replicas then started together with the seats, so their first poll was lost, and repeated after 200 ms and then 1.7 s more. An heir is level with its peers, so it now asks at each tick. That came after the table's run. It may have been the gap of 3.1 s, but that was not shown.

**The leaves' indexes** were read one subtree after another, with direct reads. Eight are now read at once. At this size the gain is within the noise.

**The usual traffic.** After a change of leader, a follower's gauges know what the shard carries, and that it has had an outage. After a switch no replica did. One replayed round counted as a third of the rate, which is too much for an untried shard, and so little that the backlog was a flood. A new program now takes the rate from its last eight stored rounds, and starts out catching up. `TestTheTrafficThatANewProgramInheritsIsNoFlood` turns spends away at 100,000 a second without that, and none with it. The keeper's note could have carried the rate, but the rounds need no message, and are there after a crash too.

**When to leave.** Proofs are paced at 2 µs each, and a gateway may hold one for 200 ms more. At a quarter of a round, many of a busy round's would not be out. Their spends come again, each needs a read from the disk, and that queue holds 16,384. So nodes now leave after half a round. It costs 250 ms of the gap. This is from reading: at 15,000 a second the reads were much the same either way.

A finer way was built and dropped. A leader left once it owed no proofs, and gateways after two thirds of a round. But a gateway that outlives every leader and seat gives up on its clients: 6,052 spends ended as unknown there in one switch, and 1,566 requests were refused as *no quorum* in another. Clients tried again, but it is better that all leave together.

**The unknown spends** here, 11 in each of two runs, began when the spares started, and not at a switch. Those in the record were all phones that had turned to HTTPS while `bench` was late, and to which `bench` [gave no connection](bench-phones.md).

## At 200M leaves again

One run on 32 cores at 100,000 a second, with all of the above but the quicker poll. Every node and the history shared one disk. No promise was broken in the 1M spends on record.

| | Switch | Back | Forward | Finish |
|---|---|---|---|---|
| The gap, in ms | 6,258 | 2,941 | 3,091 | 3,881 |
| A replica leaves after | 983 | 583 | 531 | 556 |
| The next program starts | 80 | 21 | 79 | 19 |
| The poll, and opening the log | 1,138 | 904 | 1,051 | 1,584 |
| Opening the leaves and the tree | 869 | 724 | 567 | 771 |
| Spends refused at the switch | 126,955 | 0 | 0 | 0 |
| Spends refused while the spares loaded | 0 | 0 | 0 | 10,847 |

Another 81,989 were refused before the first command, most in a stall of 3 s whose cause was not found. The first switch met the network still behind, and its leader took 1.8 s more to catch up. Over the other three, no leader shed a spend outside the one stall, so the inherited traffic works. Two costs stood out.

**Opening the log** takes one direct read for each entry, and the log keeps 1 GiB. That stage grew with the log. A spare now reads the headers of full segments beforehand, which leaves the last two files. Reading in large pieces would have moved the whole gigabyte, and keeping less would send lagging peers to copy leaves.

**Rounds stalled as the spares started,** at three commands of four. Each read the outline with eight requests of 4 MB at once. A small program read 1.2 GB so on the same disk, beside another that synced 64 KB again and again, three times each:

| Reads at once | The read took | The longest sync |
|---|---|---|
| 16, as two spares | 0.92 to 1.21 s | 137 to 161 ms |
| 8 | 1.06 to 1.17 s | 111 to 197 ms |
| 2 | 0.53 to 0.59 s | 12 to 46 ms |
| **1** | 0.43 to 0.71 s | 6 to 11 ms |

The first guess was the flush of 40 rounds' leaves. But writing 1.2 GB, a request at a time, held no sync for over 7 ms.

## A gateway that missed the switch

It asked one random peer a second for the roster, and then waited two rounds for the others, who had long left. Now every node asks all certifiers at its start, and a gateway that has never been ready leaves at once. From its start to the new program's took 0.43 s, where a certifier had taken 2.3 s. If the program is not staged there, it still holds requests for its first 4 s, as any gateway does that reaches no leader.

## Faults

22 cases run on real processes, in `test/e2e/switch_faults_test.go`.

| Cases | Found |
|---|---|
| Each command is killed at five points, under load | Nothing |
| Every node is killed while it loads, once it has the roster, and as it leaves | Nothing |
| Two seats sign anything, send garbage or are silent, up to each switch | Nothing. A fault control ends with its process, so only the simulation has liars just after one |
| The new program crashes, hangs before it listens, or stalls its loop, on each role | The three below |

- **A hang** needed every organisation to delete the program and restart. A keeper cannot tell it from a pause, but need not: while the network may go back, ending a paused node costs only a restart. So it ends a program on trial after seven missed notes, which is within the 10 s for which a note counts. Each further try gets twice the time, or a slow disk could never start.
- **`switch --back` failed at once** if it came while the seats were between programs. It now waits 30 s for five.
- **A node that was silent once** got only a moment at each later question, so one with a stalled loop was never heard again. A node also did not answer while it copied its program. On two busy cores, that had live nodes called dead. Now it answers meanwhile, and one that has ever answered is waited for 30 s.

Twelve of the tests' networks at once on four cores showed one more: `switch --back` blamed the old program for a crash of which a node spoke under the earlier roster. Those cores could not carry 300 spends a second, and the promise checker's rule `denied` failed two to five times in each loaded network, among about 3,000 refusals. That fits [`bench` retrying from another client](reviews/growth-on-real-processes.md#the-last-runs), but the records were not kept to show it.

## At 40,000 a second

With the spares' gentler reads (eb3be7eb), 200M leaves and a machine dead, the three switches left 1,741, 1,368 and 1,755 ms between rounds. We had shortened the load to 80 s, and it ended before `finish` did. So that run has no clients' totals and no check of the promises. The run at 100,000 was not repeated.

## What a pause on crowded cores is made of

Switches of several shards on four shared cores had paused rounds for 3 to 6 s, where one shard's took 1.4 s.

**The measure was too kind.** It took the gaps between rounds' dates, near the switch. A round is dated at its close, so that missed the wait for its certificate and for the gateways, and any stall while the spares loaded. The benchmark now also asks for the newest round every 25 ms, as a client. That gap was up to 0.5 s longer. It fails on either gap, and on any spend that is refused or lost.

Each column is one run of four switches, with a certifier, a gateway and a replica of each shard dead. The machine was busy, and the last two columns are past these cores' capacity: `bench` ran 4 and 10 s late. Times are in ms from the last round's close, for the last node of each kind.

| | 20M leaves, 8,000 a second | 10M in three shards, 12,000 a second | The same, with small outlines |
|---|---|---|---|
| Replicas leave | 550 to 620 | 580 to 640 | 560 to 700 |
| Certifiers have caught up | 850 to 1,040 | 1,030 to 1,140 | 1,130 to 1,200 |
| Trees are loaded | 920 to 1,090 | **2,540 to 3,220** | 1,160 to 1,250 |
| Shards have leaders | 1,280 to 1,410 | 2,540 to 3,170 | 1,590 to 1,960 |
| A sequencer has taken over | 1,450 to 1,660 | 2,630 to 3,190 | 1,360 to 1,970 |
| The gap between closes | 1,630 to 2,140 | 2,990 to 3,660 | 1,900 to 2,740 |
| The gap that a client saw | 1,640 to 2,200 | 3,020 to 3,840 | 2,250 to 3,030 |
| Refused; unknown | 0; 0 | 0; 7 | 0; 24 |

**Smaller trees were slower.** One of under four million leaves kept no outline, so its spare had nothing to load, and the new program hashed every leaf. That takes a core's second, which is little for one restart. But six replicas did it at once. The bound is now half a million leaves. Such shards pay the outline's writes, as larger ones do. The other way was to begin an outline only once a spare exists, but a switch would then have to wait for a whole lap of the sweep.

**What is left** is half a round for the last proofs, and then about a second of questions in turn: the rollback guard's, the seats' catching up, and two elections. The seats' part takes 150 to 600 ms. From reading, first questions meet peers that have yet to start, and wait 100 or 200 ms for a repeat. Those were left, as they belong to every start, and the mark is met. Networks of a few hundred thousand leaves, where long pauses were first seen, were not played again, so something else may have held those.

One more run, with 20M leaves in three shards at 12,000 a second, collapsed at its third switch. The gap was 5.3 s, a leader was replaced for lateness, and gateways refused 7% as *overloaded*. A switch leaves a second's backlog, which cores with nothing to spare never clear. The rule `denied` failed once among its 74,290 refusals. That fits `bench`'s own retries again, but the record was gone. A run that fails now keeps it, with the logs, if it has `-history-dir`.
