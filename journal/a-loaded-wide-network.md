# A loaded wide network

24 shards and 12 gateways carry 30,000 spends a second, but take 19.3 of 32 Zen 3 cores: replicas 9.5, certifiers 5.5 and gateways 4.2. That is 644 µs a spend, against 223 on one shard. The aim was about 8 cores.

**The aim is missed, and this study changed no code.** About half of the time goes on passing small messages, and no kind is more than a fifth of them. Each small change that was tried gained little, or made somebody wait longer.

## Method

Other work crowded the machine (32 virtual EPYC cores of family 26, with a load average of 40 to 140). So trust the counts more than the times. The whole network ran twice, with `bench`'s default mix. The first run fell behind, and is not used. The second took 12.1 cores and had a p99 of 3.0 s. Its counts are from about 7 s in which it was catching up, at 36,000 a second.

`perf` ran out of file descriptors on that network's replicas. Their profile is from four shards and four gateways at 5,000 a second, on four cores. Each profile has 1,400 to 3,400 samples.

## What it does in a second

| Messages | A second | They grow with |
|---|---|---|
| Lookups and their answers, taking one answer for each. One holds 1.7 states | 12,400 | Lookups, up to 100 for each gateway and shard |
| Statuses, gateways' polls of replicas, and their answers | 10,400 | Replicas times gateways, even when idle |
| Echoes between replicas and seats | 8,700 | Replicas, even when idle |
| Spends, acceptances, absence proofs and proofs | 8,300 | Beats times shards times gateways |
| The logs and their marks, for 220 entries | 7,000 | Beats times shards |
| Spends and witnesses for the seats, and attestations | 6,800 | Shards |
| Polls of the seats and their answers | 6,200 | Gateways |
| All others | 4,600 | |
| **All** | **64,400** | One busy shard sends about 0.5 for each spend, and this network 2 |

There were 90,000 writes and 157,000 reads. Threads went to sleep 124,000 times: 89,000 in replicas, 25,000 in certifiers and 9,000 in gateways. Replicas synced their logs 630 times; the seats' syncs of marks and of kept spends were not counted. Seats signed 2,750 confirmations and 440 attestations, and acknowledged 1,700 marks. Checks of single signatures were not counted.

Of the replicas, 2% ran one thread, 70% four and 28% all. Six certifiers of seven ran all. Crowding raises that, since a late tick counts as need.

## Where the time goes

The last column applies these shares to the 19.3 cores. It is an estimate: an idle core is dearer to wake than a crowded one, and Zen 3 lacks the vector instructions that checked signatures here.

| Percent of | Replicas | Certifiers | Gateways | Cores |
|---|---|---|---|---|
| Peers' sockets, TLS and queues | 21 | 13 | 32 | 4.1 |
| Waking and parking threads, and Go's monitor | 24 | 14 | 11 | 3.5 |
| Allocating, collecting and clearing pages | 10 | 9 | 5 | 1.7 |
| Spends' signatures | 3 | 22 | | 1.5 |
| Trees and witnesses | 9 | 11 | | 1.4 |
| Encoding and decoding | 6 | 3 | 9 | 1.1 |
| Disks | 5 | 11 | | 1.1 |
| The archive, mostly checking its base | 9 | | | 0.9 |
| Clients' connections | | | 20 | 0.8 |
| All other signatures | 2 | 4 | 4 | 0.5 |
| Heartbeats back to diallers | 2 | 2 | 4 | 0.5 |
| The rest | 10 | 9 | 16 | 2.1 |

## What was tried

Each change ran alone, beside the same build without it, on the same four cores for 7 s: two shards and four gateways at 2,500 a second, with data in memory. That slice has four times the gateways for each shard, so it overstates what polls cost.

| Change | Processor time, % | Spends' p99, ms | Why it was not kept |
|---|---|---|---|
| None, to show the noise | +3, +1 | −28, −5 | |
| Lookups and polls every 40 ms, not 20 | −12, −11, −12 | +2, +61, −6 | By calculation, every lookup at a busy gateway waits 10 ms more on average, as does a spend for a shard with no beats |
| One thread up to 50 ms of work a period, not 25 | −7, −7, −6 | +61, +145, +79 | The p99 |
| Always one thread, against always four | −18 | +120 | The same |
| Always 8 threads, against always 32 | −5, −5, −6 | +30, −5, −31 | A step of 8 would help only nodes that now run all, so 0.3 to 0.5 cores. A jump from idle to the peak would get its threads 125 ms later |
| All gateways' slots begin together, by the wall clock | −3, −6, 0, −6, −1 | −3, −8, −11, +87, +5 | Near the noise. At the peak, all gateways' batches would reach a shard at once, which could not be tested |
| Timer slack for every role | +1, −1, −5 | +3, +123, +8 | Within the noise, [as before](a-quiet-network.md) |
| Half as many heartbeats back to diallers | +4, −3 | +31, +36 | Within the noise, and a stall of 2 s could end a connection, where it now takes 2.5 |

## What would help

These are estimates, in cores of the 19.3. Sockets, wake-ups, encoding and heartbeats come to 9.2 cores, or 140 µs a message. One that wakes its receiver alone costs more than that, and one sent by the wall clock less: the whole idle network takes 3.7. The gains overlap.

| Remedy | Gain | Price |
|---|---|---|
| One process for all of a machine's replicas, with one connection to each peer. Statuses, polls, echoes and lookups for its shards share a message | 7 to 8, with three such processes: under a third of the messages, and three heaps for 72 | A redesign. One crash takes a replica of many shards |
| Followers keep one thread for longer, and leaders do not | 1 | A follower's copy is on the way to each mark, so the p99 may still rise |
| Slots of 40 ms, only while a slot's lookups are spread thinly over many shards | 1 | 10 ms on those lookups |
| Half as many echoes, statuses and polls for followers | 0.5 to 0.8 | The lead policy and the limits on silence must be worked out again |
| Five beats for a light shard, not nine | 1 | Later acceptances, or [a longer p99](timed-batches.md) |
| Seats and gateways reuse their buffers, and answers are encoded without reflection | 1 | Buffers need owners |
| A step of 8 threads, skipped when the present ones are all busy | 0.3 to 0.5 | Its p99 needs measuring on free cores |

All but the first would together leave about 14 cores, so 8 takes the first and several more. Until then, use no more shards than the load needs: one carries this load for about a third of the cost.

## Wrong guesses

- **The polls of the seats are the main cost.** They are a tenth of the messages. Answering them is 3% of the certifiers' time, and sending and checking them 5% of the gateways', sockets aside.
- **A light shard makes too many entries and steps.** It makes nine entries and under three steps a round. All disk work and single signatures together are 8% of the time.
- **Jumping to all threads is dear.** 32 cost 5% more than 8, at least on four cores. The dear step is from one thread to several, and that one buys the p99.
