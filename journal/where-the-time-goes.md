# Where the time goes, at full size

## The questions

Written before the first run.

The main job is 150,000 spends a second on two billion leaves, in four sites 30 ms apart. Three replicas of that tree take 456 GB, and the load takes more than 32 cores, so one machine cannot answer these:

1. Of a spend's wait, how much is each phase, and how far is that from the least that the distances allow? Are the machines busy, or waiting? Which are last, and why?
2. What does the loss of a site with two seats cost at that load?
3. At what rate does this layout give way, and what gives way first?

The layout is the smallest that holds the tree: a machine has 24 GB free, so eight shards of three replicas.

## The first table, at 3b5c1670

47 virtual machines (AMD EPYC with IFMA): 7 certifiers and 24 replicas of 4 cores, 8 gateways of 8, and 8 of 8 for `bench`, 2 ms from every site. Replicas had 2 GiB, and there was no archive. Traffic passed tunnels on the machines' own cores, and other tenants took up to 31% of one. Each case ran once, on 4,000 streams, and no answer was wrong. The speed work of this round began beside this run, from an earlier profile of one machine.

The figures are for seconds 10 to 118 of two minutes at 150,000 a second. Phases come from the nodes' histograms, whose buckets are 41% wide, and from the history of a light client. Processor, disk and link use are the kernel's counts.

| One spend, ms | Typical | 90% | 99% | The limit | How the limit is counted |
|---|--:|--:|--:|--:|---|
| **Send to verified proof** | **940** | 1,280 | **1,562** | 680; 1,170 at 99% | The wait for the round to close, and the next row |
| A round's last spend is sent, to the round's first proof | 337 | 425 | 737 | 180 | Twelve trips of 15 ms: to the leader (1), log and mark (4), offer (1), two votes (4), to the leader and the gateway (2) |
| Of that: log and mark | 95 | 122 | 157 | 60 | Two round trips |
| Beside it: the last step is attested and marked | 112 | 218 | 253 | 60 | The same |
| Within it: a seat checks a step | 60 | 121 | 233 | About 10 | A step's 4,000 spends at 2.4 µs |
| The close, to the last shard's offer | 50 | 90 | 118 | 0 | Shards aim their last steps at the close |
| The prepare vote | 36 | 41 | 42 | 30 | One round trip |
| The record and the commit vote | 73 | 83 | 164 | 30 | One round trip, if they went side by side |
| A round's first proof, to each other | 98 | 167 | 319 | About 30 | A leader sends 19,000 proofs of about 1.5 KB at 500 MB/s, which takes 57 ms, so half have gone in 30 |
| Send to *accepted* | 324 | 519 | 797 | 90 | Six trips. It waits for the seats to sync its evidence |

| After a round's first proof, the typical round has | Half of its shards done | 7 of 8 | All |
|---|--:|--:|--:|
| ms | 210 | 273 | 316 |

| The median machine, % of its cores | Computing | Sending: the kernel and the tunnel | Waiting for a disk | Idle | Threads waiting for a core | µs a spend, all of that role | Sent; written |
|---|--:|--:|--:|--:|--:|--:|---|
| Certifier | 29 | 27 | 2 | 40 | 1.1 | 70 | 140 MB/s written |
| Leader | 17 | 22 | 1 | 58 | 0.3 | 50 | 191 MB/s sent, 10.2 KB a spend |
| Follower | 8 | 8 | 1 | 82 | 0.05 | 45 | 23 MB/s written |
| Gateway | 8 | 25 | 0 | 59 | 0.3 | 51 | 36 MB/s sent |

"Sending" is all busy time outside the program's own code, so it includes a certifier's writes. The servers took **216 µs a spend,** without the tunnels. The floor with IFMA is 41 for this protocol, and 30 if five seats check and followers do not.

**Why the last were last.** Shard 0 finished last in 38 rounds of 109, and shard 4 in 21. Other tenants took 12% of shard 0's leader, and 16% of shard 4's, which then handed over. No other leader lost over 5%. So the tail is slower machines, and not more work.

**What it says.** No machine is busy on average, yet a seat takes six times its least to check a step, and always has a thread waiting for a core. Every shard sends its step on the same beat, so a seat gets a fifth of a second's work at once. The wait is 1.3 times its limit, and the cost five times. So the cost comes first: fewer seats for each slice, and no separate evidence, which is 17% of a seat's time and most of its writes. Then the three waits that are twice their limit: the last step, the commit vote, and the sending of proofs.

## At the limits

| Case | Result |
|---|---|
| From idle to 150,000 a second at once, on replicas that had just started | **131,070 refused,** all in the first 10 s, and 28 unknown. A second such start, warm, refused none |
| The sequencer's site, which has two seats, is cut off for 30 s | None refused. The longest wait was 2.5 s, and the p99 1,818 ms in the first 7 s and 1,516 after |
| 300,000 a second | 225,000 certified; 24% refused and 0.03% unknown. One generator was over 1 s late |
| 500,000 a second | 172,000 certified; 50% refused, with a p99 of 11 s, and **3.5% unknown** |

At 300,000 the seats give way first: they are 81% busy, one had lost 69% of its cores to another tenant, and a step takes 356 ms. Every seat checks every spend, so more shards would not help. Each gateway's tunnel, which has one thread, was also at 94% of a core. At 500,000 refusing costs more than it frees: the leaders and followers work harder than at 300,000, and certify less.

## After five seats, witnesses as evidence, and leaner gateways

These are from one machine of 32 Zen 3 cores, which lack IFMA, with the archive on. The run at full size has yet to be repeated. Three runs of 8 s alternated d23a4452 with 7451d136. Other tenants took most from the first pair, in which d23a4452 fell behind on twelve shards, so that its cost there is too low.

    go run ./benchmarks/run -up '--leaves 4000000 --gateways 3' -rate 90000 -duration 8s cost
    go run ./benchmarks/run -up '--leaves 4000000 --gateways 8 --shards 12' -rate 60000 -duration 8s cost

| | d23a4452 | 7451d136 | Medians | Aim |
|---|---|---|--:|--:|
| One shard: µs a spend | 192, 191, 187 | 159, 145, 147 | 0.77 | 0.65, then 0.5 |
| Its p99, ms | 4,966, 1,659, 1,119 | 2,196, 1,101, 1,126 | | |
| Its bytes between nodes | 6,390, 7,628, 7,507 | 4,345, 4,231, 4,240 | 0.56 | 0.55 |
| Twelve shards: µs a spend | 257, 322, 322 | 281, 272, 271 | 0.84 | 0.70 |

| µs a spend on one shard, third run | d23a4452 | 7451d136 | The floor without IFMA |
|---|--:|--:|--:|
| Replicas | 71 | 62 | |
| Certifiers | 78 | 57 | |
| Gateways | 39 | 28 | |
| All | 187 | 147 | 50 to 72 |

**Each change alone** comes from an earlier benchmark on such a machine, in which only one run of three had a quiet host. The start of this work took 182 µs there, five seats 152, and the gateways' first changes 150. Evidence from witnesses took a third off the bytes. Its gain in time, 150 to 146, is between two benchmarks and within their noise, and is far below the tenth that we expected.

**What stands in the way.** Owners' signatures are still checked eight times: by five seats, the leader and two followers. Without IFMA that is over half of a seat's time. Replicas are now the largest share, and nobody has yet changed their path: followers still check every signature. On twelve shards the fixed cost of each shard and gateway is untouched.

**A narrow link gives the gain back.** In a simulation, a leader behind 4.5 MB/s carried 1,500 spends a second, at 2.9 to 3.6 KB each. Offered 1,800, it certified only 1,180 a second, at 4.3 KB each, and offered 15,000, only 880. Late steps presumably call the reserves, whose copies then take the link. The code before five seats carried 870 to 1,050 in such overloads.

**Two checking seats frozen,** at f88ed55c and 90,000 a second for 15 s (`load frozen-seats`). The p99 went from 1,085 to 1,124 ms, from 1,293 to 1,946, and from 1,093 to 1,285. The aim is 30 ms more at most, so all three miss. Other tenants took least from the first, and most from the second.

## After followers check on doubt, and leaner replicas and seats

The same commands on such a machine, with a quieter host. Three runs alternated d23a4452 with 20210e04. [Two more runs at full size](the-target-on-many-machines.md) have their own tables.

| | d23a4452 | 20210e04 | Medians | Aim |
|---|---|---|--:|--:|
| One shard: µs a spend | 193, 189, 186 | 122, 123, 123 | 0.65 | 0.65, then 0.5 |
| Its p99, ms | 1,129, 1,096, 1,096 | 1,075, 1,075, 1,085 | | |
| Its bytes between nodes | 7,512, 7,515, 7,525 | 4,107, 4,129, 4,114 | 0.55 | 0.55 |
| Twelve shards: µs a spend | 330, 334, 324 | 246, 239, 241 | 0.73 | 0.70 |
| Their p99, ms | 1,219, 1,229, 1,178 | 1,116, 1,114, 1,106 | | |

Replicas now take 46 µs on one shard, seats 51 and gateways 27. [Checking on doubt](checking-on-doubt.md) and [what replicas and seats cost](what-replicas-and-seats-cost.md) give each change's gain alone.

**What stands in the way of a half.** That is 95 µs, so 28 more must go. Five seats must each check every signature and witness, and they are now the largest share. No single item elsewhere is over a few per cent. Twelve shards cost twice what one does, as the number of small messages and syncs is unchanged.

**The brief's stand-in is missed on these cores.** At f235dad6, 150,000 a second on 200M leaves certified 66,000 to 86,000, and d23a4452 55,000 to 91,000. Each run lasted 25 s from a start, while the archive made its first pass. It has not been repeated since.

**Rounds of 250 ms,** in one run on a busy host, before followers checked on doubt: at 90,000 a second the p99 was 410 and 428 ms (aim 400), at 163 µs a spend. With one shard of four dead, the others' p99 was 696 ms as it died, and 397 after.

**An on-sale.** With a core for the shard and its seats and one for the gateway, 3.3 times the capacity on streams certified 31% and 43% of it in the worst 10 s, in two runs. The servers' core was full throughout. Surges of single calls and of datagrams certified under 1% and 28% in the later run, but `bench` fell behind in both.

## At full size, on the last code

These are from [the sixth run](the-target-on-many-machines.md#sixth-run-the-target-on-the-last-code), of 9cb5502a: twelve shards on replicas of 4 cores, seats of 8, and sixteen gateways of 4. The first three columns are seconds 10 to 300 at 150,000 a second. The limits are counted as in the first table.

| ms | Typical | 90% | 99% | The limit | First table, typical | At 500,000 offered, typical |
|---|--:|--:|--:|--:|--:|--:|
| **Send to verified proof,** the whole run | **914** | | **1,464** | 680; 1,170 at 99% | 940 | 2,243 |
| Log and mark | 93 | 122 | 137 | 60 | 95 | 106 |
| The last step of a round | 81 | 125 | 250 | 60 | 112 | 280 |
| A seat checks a step | 34 | 101 | 225 | About 10 | 60 | 92 |
| The close, to the last shard's offer | 54 | 152 | 282 | 0 | 50 | 216 |
| The prepare vote | 24 | 46 | 59 | 30, or less with near seats | 36 | 51 |
| The commit vote | 56 | 106 | 131 | 30 | 73 | 102 |
| The close, to the certificate | 182 | 295 | 442 | 75 | | 405 |

| The median machine, % of its cores | Computing | Sending: the kernel and the tunnel | Waiting for a disk | Idle | Stolen; the worst | µs a spend, all of that role |
|---|--:|--:|--:|--:|--:|--:|
| Certifier | 12 | 14 | 1 | 61 | 13; 33 | 58 |
| A replica that led | 12 | 21 | 1 | 61 | 6; 14 | 57 |
| Follower | 5 | 10 | 1 | 81 | 4; 20 | 44 |
| Gateway | 9 | 38 | 0 | 46 | 6; 25 | 60 |

The servers took 219 µs a spend. That is more than the second run's 169, which had eight shards, eight gateways and seats of 4 cores. Twice the gateways and half as many shards again make three times the links, each with smaller batches. At 500,000 offered, the same machines took 159 µs. We did not run the older code on this layout, so that explanation is not shown.

**Why the last were last.** The slowest tenth of steps took 150 and 126 ms at the two seats that lost a third of their cores, and at most 101 at the others. The tail is slower machines.

**What stands in the way.** The wait is 1.25 times its limit at p99, so it is within the aim of twice. The cost is not. Every role spends more in the kernel and the tunnel than in its own code, and is idle for about half of the time or more. The rate gives way at 56% of the seats' cores, because each round's last steps arrive together and must all be checked before it can close.
