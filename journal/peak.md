# 150,000 spends a second on one machine

All runs are on one 32-core virtual machine (Intel Emerald Rapids, 2.3 GHz), with seven certifiers, three replicas, the gateways and `bench` on 4,000 streams. Most lasted 15 to 75 s and were made once. They guided the work; [performance](../docs/reference/performance.md) has the figures to quote. This machine ended at p99 1,203 and 1,211 ms over ten minutes (8745c92, c868d14), and held 240,000/s at 1,695 ms. "Busy" means that other jobs were running too.

## The budget, on paper

32 cores give 213 µs a spend. A first count came to about 200: 90 for sockets, 32 for signatures, 60 for witnesses on the standard library's SHA-256, and the rest for the tree and proofs. Worse, the work that follows a round's close came to over 8 core-seconds, and p99 ≤ 1.3 s leaves 0.3 s for it. So the first decisions were about what not to do at the close:

| Work | Where it went |
|---|---|
| Signature checks | As spends are marked. A slice only [refers](replica.md) to them |
| Bucket reads | At admission |
| Proofs | Oldest spend first, so only the first hundredth has to hurry |
| Followers' replay | A quarter of a round later |
| Witness hashing | Stayed, so it is done [sixteen at a time](tree-hashing.md) |

The measured total is about 160 µs a spend: leader 33, each follower 6, each certifier 6.5, gateways 28, and `bench` 40.

## Bottlenecks, in the order met

### 1. The leader was killed at its cap, at 100M leaves

The design budgets the tree, 4 bytes a leaf, and I had assumed that the rest was small. A heap profile on a busy machine showed 1,143 MB live and 650 MB/s of garbage. The queue to the gateway had dropped 10,243 messages of proofs, the gateway had sent those spends again, and each cost another proof.

| Change | Why |
|---|---|
| Answers in pooled chunks; proofs wait while 8 MB is queued for a gateway that is making progress | They were 35% of the garbage, and dropping them fed the spiral. A stuck gateway is not waited for |
| A waiter is 16 bytes, not 88 | It is turned into a request only when its proof is made |
| Older slices' witnesses are freed | 53 MB a speculative round. Five certifiers hold a slice before another is built on it |
| Go's memory limit is set to the cap less the mapped tree | The runtime cannot see the tree |
| Unanswered spends are limited by the memory that the tree leaves spare | The rate falls as the tree nears the cap |

It was killed again, at 60M leaves in 1,500 MiB. My count of unanswered spends stopped at the certificate, and those waiting for slow gateways were outside it. They now count until their proofs have gone. Having been wrong twice, I added a check that needs no model: the leader refuses while the live heap is within an eighth of its limit.

That threshold was a quarter at first, and refused 0.9% of a run from 278M to 288M leaves with 200 MB unused. With an eighth, and a log cache of 32 MiB in place of 64, 296M to 302M held p99 at about 1.22 s. A 3 s spell and a failed attempt on that tree peaked 8 MB under the cap, page cache included, which is closer than I like.

### 2. Cores at the close

The first quiet run, at 60M leaves, had p99 1,237 ms. At 200M it was 1,247 to 1,418, with building a slice taking 120 to 140 ms though it is only 0.45 core-seconds. The machine was two thirds busy before the burst began.

| Option | Result |
|---|---|
| As it was, with a CPU profile running | 1,321 ms |
| Gateways on 3 threads, certifiers 8, aggregators 16, `bench` 6, with a profile running | 1,418 ms; 1,247 straight after with no profile and `bench` on 32. Gateways fell from 2.1 cores each to 1.3: 48% of their time had been Go's scheduler waking idle threads |
| Only gateways limited; the next round's spends held back for a quarter of a round; upkeep 30 ms after the first proofs | 1,237 ms from cold, 1,211 after. Chosen. The three were not measured apart |
| Send the witness to five certifiers first | Not built. It would cut the burst by a quarter, but a slow or lying one among the five would then cost time |

### 3. Overload

With a fixed limit of 400,000 a second, an offer of 600,000 had a median wait of 5.8 s on a busy machine. No fixed number is right: the same code certifies about 65,000 a second on a 32-core Zen 3.

| Option | Certified a second, at 600,000 offered |
|---|---|
| Cut the rate by up to a fifth each round while building and delivering take over 0.6 s | It fell to about 35,000. Proofs were late because the gateways were busy with refusals and 180,000 lookups a second, so admitting less did not help, and each small round justified the next cut |
| Shed lookups beyond 50,000 a second, count late proofs at a third, and cut from the recent peak | 158,000 on average, swinging from 83,000 to 319,000 |
| The same, cutting at most every other round, and with a third more backlog allowed | 34,000 and 31,000, with 0.9 million unknown. The larger backlog was meant for slow spells, and I had not repeated this run after allowing it. Proofs fell over five rounds behind, so each needed a disk read, and they never caught up |
| The same, refusing while any proof has waited a round since its certificate | 161,000, and none unknown. Chosen: this signal has no lag, where the rate's has three rounds |

The committee's time is left out of the signal on purpose. With every certification taking 1.5 s, admitting less would gain nothing.

### 4. A restarted replica took 43 s to be ready

Loading 240M leaves took 15 s, and the rest was replay at about 0.3 s a round. I had expected the load to be the problem, and had a checkpoint format in mind.

| Change | Ready after, 10 s down, at peak |
|---|---|
| None | 42.4 and 43.7 s |
| The leaf store journals after 8 rounds, not 32 | 32.4 s |
| Replay may run ten rounds ahead of the store, not three | 29.5 s, at 290M leaves |

Journalling after 8 rounds at every load failed the test that bounds writes at light load (4,122 bytes a round for two leaves), so it applies only to large rounds. Replay is now bound by reads: 7,600 a round, on a disk that gives 72,000 a second to everyone.

During a load, six readers for lookups of old leaves were too few, and 162,000 were refused. With sixteen, none were in three runs and 99,617 in a fourth, which was also the slowest restart since: 39.3 s.

### 5. Hostile traffic on a grown tree

A tenth of the traffic forged, replayed or ground left p99 at 1,572 ms on a new tree, and I took the goal as met. On trees of 228M to 244M that had been merged into, about 1% of ordinary spends were refused from the ninth second on. A profile of the leader's 8.5 cores had 29% in signatures, most of it finding the forgeries, and 18% in bucket reads. I guessed that the queue of reads was the limit, but 64 readers in place of 24 refused 9%, so that was reverted. Not tried: a bucket cache larger than 32 MiB, since a round then opens about 46 MB, and putting replays behind ordinary spends in the queue.

## Measurements that misled

- On a busy machine the same build managed 37,000 to 129,000 a second while using under 22 cores, and I looked for page faults and lock contention. It was the other jobs. Raising the priority of the nodes did not make up for them.
- One leader kill seemed to refuse 385,000 spends. The refusals began six seconds before the kill, while another job was still running. Repeated, it refused none.
- A CPU profile of three nodes adds about 50 to 100 ms to the p99.

## What binds now

Cores. At 240,000 a second about 30 of 32 are busy. `bench` and the gateways take a third of that, mostly in socket calls and the scheduler, and the eight signature checks take a fifth.

The throttle of section 3 and the pause of section 2 were later replaced: see [steps](steps.md) and [overload](overload.md).
