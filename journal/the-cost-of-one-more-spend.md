# The cost of one more spend

**The problem.** At 90,000 spends a second, servers took [0.94 of the fifth release's time](what-a-spend-costs-now.md), where the aim is 0.65. Earlier savings had been found at low rates, and were mostly paid by the second. This study went after what grows with the load: the gateway's streams, messages and wake-ups.

**The aim is missed.** At 25,000 a second these changes took about 15% off, from about 0.90 of the release to 0.77. The gateway fell by a quarter, not the half that we wanted. What is left is flat: no function has a tenth of the time.

## Method

One shard and **one** gateway at 30,000 a second on 800 streams, so that the gateway and each stream carry what they do at 90,000 on three. The mix was `bench`'s default, with the archive on and 4M leaves. Servers had six virtual Zen 5 cores and `bench` two. The machine's other 24 were busy, and one build's time drifted by 20% between runs. So a run's time is divided by `bench`'s own, which leaves about 4% of noise. Smaller gains come from `perf`.

The set-up took 139 µs a spend, shared among the roles much as at full size. But it overstates whatever is paid by the second or by the entry, and crowded cores are cheaper to wake than idle ones.

| For each spend, before | µs | Reads, writes | Threads' sleeps | Allocations; bytes | Bytes written |
|---|---|---|---|---|---|
| Gateway | 34 | 1.06, 0.40 | 0.09 | 2.8; 1,600 | 1,300 |
| Leader | 31 | 0.08, 0.08 | 0.16 | 1.9; 6,000 | 6,600 |
| Two followers | 26 | 0.05, 0.04 | 0.20 | 1.8; 3,800 | 1,600 |
| Seven certifiers | 48 | 0.13, 0.08 | 0.42 | 2.5; 9,200 | 1,200 |

## What was kept

| Change | Gain by itself | Price |
|---|---|---|
| Streams are read once, 3 ms before their dispatcher takes its inbox, and not every 2 ms | Reads 1.05 to 0.76. Gateway −8 and −9% | A lookup's median rose by 2 to 5 ms in most runs |
| A few workers serve all streams (`sys/runqueue`) | Gateway −10% in one run, as a share of the certifiers' time, and −14% in its profile. Allocations 3.0 to 1.2 | Our own assembling of WebSocket frames |
| Timer slack for all nodes, Go's monitor thread included | Sleeps −30% in certifiers. All servers −7, 0 and −4% | A node executes itself again as it starts, and timers are up to 0.5 ms late |
| Spends wait for a beat until they fill a batch of 2,048, not 512; a gateway's inbox likewise | Entries 53 to 32 a second or fewer. All servers −7, −2 and −6%, at 20,000 | The p99 moved by −3, +20 and −5 ms |
| The dispatcher loads 32 answers' requests together, and searches its map less | 0.6 µs | |
| An answer's checkpoint is binary, not CBOR. Spends and witnesses are encoded once for all seats. Links share their write buffers | About 0.4 µs together, which is near the noise | |

A gateway held to one core, and offered 60,000 a second for 18 s, certified 946,000 and 860,000 spends, against 575,000 and 523,000 before.

### Why a stream was dear

A stream gets a request every 20 ms. By then its goroutine's stack, its channel, the WebSocket library's state and three buffers have left the cache. That machinery took 9 µs of a gateway's 33, nearly as much as the kernel's sockets. Now a worker takes many streams in turn, with one warm stack and buffer.

Reading can still block: a lookup may wait for an old round, a pong for a deaf client, and a heavy stream for its turn. Forbidding that would have needed a second path for each. Instead the queue keeps one unstarted worker while tasks wait, and Go runs it when another blocks. `crypto/tls` keeps half a record across a temporary error, so it needs no goroutine either. gorilla/websocket does, so it now makes only the handshake. gobwas/ws parses, unmasks and checks frames, at the same cost as a parser of our own, which came first.

## What was not kept

| Tried | Result |
|---|---|
| Our own AES-GCM with VAES, under TLS's own records | 12.5 GB/s against 4.1, and 3 to 5 µs a spend in profiles. Too little for cryptography that we would have to keep. It is the commit "Protect peers' TLS records with VAES where the processor has it" |
| Lookups and polls every 40 ms | About 2 µs, and a lookup's median went from 28 to 50 ms |
| A message's handler runs on its reader's goroutine if the loop is idle | 8% fewer sleeps, and no less time |
| One thread for the gateway; for each other node | −15% of its time, and 100 ms on the p99; about −5% of theirs, and a p99 of 2.8 s |
| Asking for delayed acknowledgements before each read | 3 to 6% fewer packets, and no less time |
| Witness parts of 512 or 1,024 spends; steps a quarter of a round apart; young proofs sorted by subtree; maps of pending states sized ahead | Within the noise, in one run each |
| Entries of 512 only in the last 200 ms before the cut-off | The same p99 as with no such rule |

Two were not built. A multiproof for each gateway would spare about 550 bytes, at 1.3 ns each in the profile, and the gateway must then cut it apart. `Commit`'s second copy is paid once a round, so on one shard it is nothing.

## What is left

In µs a spend, from one profile of about 110, before the larger entries:

| | µs | |
|---|---|---|
| Signatures | 16 | Near their [roofline](cheaper-checks.md#the-roofline), given that busy neighbours slow all code by a half |
| Building and checking the tree; proofs | 16; 4 | |
| Peers' links | 17 | The kernel 5, encryption 3 and CBOR 2 |
| Waking and parking threads | 12 | |
| Streams | 13 | The kernel 7. Half of a read is its acknowledgement, which on loopback includes the client's side |
| The dispatcher; the other nodes' loops | 5.5; 8 | |
| Disks, the leaf store, collection and the rest | 18 | |

With 20M leaves, at 25,000 a second, on a very crowded machine:

| | µs a spend | Over `bench`'s own time | p99, ms |
|---|---|---|---|
| 90694c0 | 176, 181, 191 | 4.50, 4.68, 4.44 | 1,137, 1,098, 1,170 |
| Before | 154, 169, 164 | 4.18, 4.09, 3.94 | 1,129, 1,216, 1,098 |
| After | 157, 142, 135 | 3.54, 3.58, 3.28 | 1,121, 1,093, 1,859 |

The last run's p99 is not explained. `bench` itself ran 139 ms late in it. Two later pairs took 139 µs against 177, and 151 against 179. With two seats frozen the p99 was 1,306, 1,208 and 1,183 ms, against 1,134, 1,229 and 1,362: too noisy to show a change of 30.

## Wrong guesses

- **Hand-offs between threads are the large cost.** With none, certifiers saved 7%. A message is dear mostly because it finds its receiver asleep and its caches cold.
- **Large entries lengthen the p99,** as [four crowded cores had shown](timed-batches.md). Six did not show it. In 30 seeds of the load simulation, `shard-surge-2x` missed on 5 against 3, `site-freezes` on 3 against 4, and `outage-of-one-shard` on 1 against none.
- **Eight seconds of load make a steady state.** Heaps still grow then, for 2 µs a spend. And the first base of 20M leaves is still being written and checked 40 s after the start, on half a core.

## A flaw found on the way

A surge that makes a one-core leader miss a round has no proofs to make for two seconds. So `flow/demand.go` takes three times the usual traffic as served, and catching up then admits that much, with over 3 s queued. Counting a rise only once its spends are certified cut the misses of `shard-surge-2x` to 1 in 30, but `sudden-load` then refused spends on 19 seeds of 24. Counting none while catching up changed little. Neither was kept.

## Reading streams less often slowed readers

Sixteen streams that each keep 256 lookups open get 200,000 answers a second, and got 321,000 to 338,000 at d23a4452 (32 Zen 3 cores, three runs each in turn). Lookups of unspent states fell from 202,000 to 175,000. Swapping the programs showed that the gateway is the cause, and not the client.

The first figure is 4,096 lookups in each 20 ms, so every window waits out a whole gathering. **The first guess was the larger inbox, and was wrong.** Submitting an inbox of lookups at 512 (f0072f54), or at 256, changed nothing, and was taken back. By reading, the cause is a step earlier: a busy gateway does not read its streams until a dispatcher wants their requests, so no inbox can fill sooner. [Changing both](no-slower-than-the-release.md#readers-that-keep-a-window-of-lookups-open) won it back.
