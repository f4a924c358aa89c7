# Threads for the close, and fewer small messages

**The problem.** Against the fifth release, 24 idle shards had slipped from 0.18 to 0.204, where the aim is 0.2. At 30,000 spends a second they took 0.51, where it is 0.35, and one shard took 0.80, where it is 0.65.

**The result.** On 32 idle cores the wide network took 2.8 cores idle, against 3.2 before, and 11.9 loaded, against 13.2. That is about 0.18 and 0.47 of the release's earlier figures, from one run of 6 s with another script. **Both loaded aims are still missed.**

## Method

A throwaway build counted messages by kind, dials and heartbeats, and logged each node's threads. Changes were timed in pairs: two networks at once on the same four Zen 5 cores, of a crowded machine. That leaves about 2% of noise.

## What was kept

| Change | Gain by itself | Measured on |
|---|---|---|
| A witness part holds about 128 spends or more, not 8 | −5.7, −4.2 and −3.7%, with the same p99. That pair used 256 | Two shards at 2,500 a second |
| A link between shards closes 3 s after carrying an old round, not 5 minutes | From −7% to +20% over 2 s, and **no gain** on average | Eight idle shards |
| A doubted round is first asked of the candidates alone ([now only by replicas](reviews/locks-doubts-and-symptoms.md)) | −13, −8 and −8% on top of that. Both together: −3, −8 and −5% | Twelve idle shards |
| Several threads only in the part of a round that needed them | −3.4, −2.3, −2.7, −2.2 and −2.5%; idle, −4% twice | One shard at 6,000; eight idle |
| The same | 12.9 cores to 11.9, and 13% fewer sleeps; idle, 2.7 to 2.8 | 24 shards on 32 idle cores, one run each |
| Old absence proofs are sought once a round, not four times | Three quarters of 0.7%, by a profile | |

**Parts.** They were a fifth of all messages on four light shards. An [earlier trial](a-quiet-network.md) saw no gain, but was not paired. Parts do share a write, yet each is decoded, queued and given a job on seven seats. Tests still get small parts from a small shape or `UseSmallParts`.

**Doubts.** Every 10 s each of seven candidates reads the archive's newest round, and asked all replicas whether they have it. Only candidates' answers settle that. It cost some 500 handshakes each time. Its answers, and probably those to replicas that ask each peer in turn for the first round, held 1,100 to 1,800 connections open, with an eighth or more of all idle messages. A doubt that lasts a second still goes to everyone. What is given up: if most candidates have the round, another replica's contradicting one is no longer fetched here. That replica still compares every round that it is shown, and shows the seats its own once it stands still.

**Threads.** A light replica needs 5 to 20 ms in most periods of 125 ms. But one period over 25 ms, or one late tick, gave it four threads for 5 s, and then each small message woke a second thread. It now looks back to the same part of the last rounds. A node that has needed all threads keeps them as before. The p99 moved by −20, +31, +36, +5 and −3 ms on crowded cores, and from 1,295 ms to 1,137 on idle ones. With two seats frozen, on crowded cores, all these changes together moved it by 0, +31, +13 and +18 ms. So a light network on a crowded machine probably pays some 15 ms.

## What was not kept

| Tried | Result |
|---|---|
| The log's tick and all gateways' slots by the wall clock | Idle, −6% twice. Loaded, +1 and −5%, and +3% on 32 cores. Too little for a change to the timing of elections |
| No allocation in a link's queue, no limiter for unlimited peers, no look at an unchanged roster, and a quicker `Post` | Together −1.5, −1.3, −0.8 and 0% when idle |

## The roofline, and why the aims are missed

**24 shards at 30,000 a second.** The aim is 9 cores.

| | Floor, in cores | Share of a profile on a crowded machine |
|---|---|---|
| 65,000 messages and heartbeats, at [45 µs](a-quiet-network.md) | 2.9 | Reads and writes 16%, scheduling 14%, encoding 6%, allocating 6% |
| The spends, at [32 µs](cheaper-checks.md#the-roofline), and 5 for clients' sockets | 1.1 | Their signatures are 6% |
| In all | 4 | Measured: 11.9 cores |

A message costs far more than its floor since it finds one of 91 processes asleep, with cold caches. Shortening its code gained 1%, so only fewer messages help. In that run, which fell behind, heartbeats were 22% of them, lookups and answers 16%, replicas' statuses and polls 13%, echoes 12%, and polls of the seats 7%. Each rate sets how soon a fault is noticed or a lookup answered. What is left is [one process for a machine's replicas](a-loaded-wide-network.md#what-would-help), or one connection for both directions, which would spare most heartbeats and bare acknowledgements. Neither was built.

**One shard.** The aim is 93 µs, of 115, and nothing here should move that: its parts were large and its nodes busy. At 20,000 a second the profile was:

| | Share | |
|---|---|---|
| Writing and checking the archive's first base | 18% | Half a core for the first minute, so about 6 µs at 90,000 |
| Gateways | 17% | A third of it is clients' sockets |
| Building the tree, and the seats' checks of it | 16% | |
| Signatures, on ten nodes | 14% | Near their roofline |
| Peers' links | 13% | TLS and copies |

The missing 22 µs is about all the signatures and a third of the tree's work. Fewer checkers would give that, and safety forbids it. Putting the base off until after the measurement would save nobody anything.

## Wrong guesses

- **One commit made the idle network dearer.** On four cores c3b7a17 and 82c1ad0 cost the same, within 2%. No such commit was found. The number of leftover connections differs from start to start, which may be all that the slip was.
- **Those connections come only from a start.** So they were first just closed sooner, and that was landed on counts alone. But the question comes every 10 s, and each answer then needed a handshake too. Windows of 3 s had hidden it: **measure over the longest period of any timer.**
