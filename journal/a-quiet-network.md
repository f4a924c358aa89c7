# A quiet network

24 idle shards and 12 gateways used 19 cores. In a simulation, gateways stopped coping near 100 shards. The aim was a fifth of that idle cost, and every loop under half busy at 256 shards and 100 gateways.

## What it cost

Eight idle shards and four gateways used 2.6 cores for 7,000 messages a second, which is 370 µs a message. Threads went to sleep 99,000 times a second: **14 times for each message**. In `perf`, 40% of the time was the kernel switching threads, and 27% was Go's monitor thread, which no Go profile shows. Every ordinary system call in an idle process wakes it, and it then naps 20 µs at a time until all is idle again.

The floor for a message that wakes its receiver is one write, one read and one wake-up: about 45 µs here.

## Method

Four virtual AMD EPYC cores, on a host that other work shared. One build varied by 15% between runs, which hid most single changes. So builds were compared **in pairs**: two networks on the same cores at the same time, for 4 or 5 s. Most ran with 32 threads allowed, as on a large machine. Data was in memory, except in two of the pairs for threads. *Loaded* is `bench`'s default mix at 1,250 spends a second for each shard. Four cores cannot load 24 shards.

## What was kept

Each row is the finished build against the same without that change, unless it says otherwise.

| Change | Idle | Loaded | From |
|---|---|---|---|
| One thread until a node needs more | −28 to −33%; half the wake-ups | −15 to −20% | Three pairs |
| Periodic work at multiples of its period, by the wall clock | −26 to −32% | −5% | Two pairs; one |
| Socket calls that the scheduler is not told of (`sys/rawio`) | −13 to −16%; 45% fewer wake-ups | −11% | Two pairs; one |
| A digest of the roster on each connection, in place of a handshake every second | −8% | | One pair |
| Unused links close | −8% and +9%; 9% fewer writes | | One pair, at five shards. At eight, 30% fewer connections |
| A status rebuilds one route, and an unchanged one none. A gateway's poll stands for its answer to a probe. Followers report twice a second | Gateways −57%; at 24 shards, 25% fewer messages | | One run each, at eight shards; simulated |
| Jobs reuse goroutines | None | −0.5%, within the noise | One pair. Growing new stacks was 2 to 3% of two profiles |
| Room for garbage follows the load | | Not measured alone | Clearing new pages was 9%, 9% and 1% of three profiles |
| One timer for all connections, and no heartbeat beside a message | Not measured alone | | |
| Followers offer their leader a round's number, not the round | At 256 shards, 10 MB a second less | | Calculated |

Against the fifth release, alternately, on four cores. The loaded figures also include timed batches and cheaper checks.

| Cores used | The release | Now |
|---|---|---|
| Eight shards and four gateways, idle | 2.79, 2.98, 3.23 | 0.61, 0.78, 0.79 |
| Two shards and a gateway, at 2,500 a second | 2.95, 2.90, 3.18 | 0.79, 0.87, 0.78 |
| 24 shards and 12 gateways, idle | Not run here | 2.52 and 2.34, in two windows of one run |

Crowded cores make wake-ups cheaper, so the last figure will be higher on 32.

**Silence is noticed as before.** A connection still ends exactly 3 s after its last byte: the patrol sets a real timer only once a deadline is near. A gateway still takes a node for down 1.5 s after its last status.

**Threads.** The guess was that hand-offs between goroutines had to go, by writing from the sender and handling a message on its reader. But a hand-off is dear only because it wakes an idle thread, and Go wakes a second one as it leaves the poller anyway. With one thread they are all nearly free, and no code changes shape. Two threads gained under half as much when idle, and nothing under load. The price is that a burst which nothing announces runs on one thread. After a jump from idle to 8,000 a second, the p99 of a 6 s run was 51 and 54 ms higher, in two pairs. In the three pairs above it was 20 ms higher, and 8 and 54 ms lower.

**The wall clock** makes all of a certifier's echoes come together, so it wakes once for them. At 256 shards that is a burst of 768 messages, which a vote may queue behind for some milliseconds. That was not measured.

## What was not kept

| Tried | Result |
|---|---|
| Reading peers every 2 ms, with `sys/paced` | 38% more when idle, and 21% more loaded. Its timer and its own poller wake more threads than they save |
| Timer slack of 500 µs for all roles | No gain, and 45 to 65 ms on the p99, in two runs |
| Witness parts of 128 spends, not 8, with proofs merged across entries | No gain in three unpaired runs. Parts that leave together already share a write |
| The log's 50 ms tick by the wall clock too | −7 and −9% when idle, and −1 and −2% loaded, in two pairs. Worth having, but it changes the timing of elections, which was not tested |

| Not tried | Why |
|---|---|
| Fewer echoes from followers, a quarter of what is left | The lead policy needs followers to see shared trouble before their leader does. With a slower beat, a stall of three seats would move every lead |
| No marks from an idle shard | A repeated mark syncs nothing, and shows the leader that five seats still follow it |
| One heartbeat for all of a peer's connections | About 4% of a profile. A firewall can stop one connection alone, which would then be noticed later |
| Encoding a broadcast once | All encoding is 2.5% of a profile, and most of that is not broadcasts |

## 256 shards and 100 gateways

`test/sim/wide` times each loop, and charges it 50 µs for each signature and 1 µs for each message queued. Decoding, TLS and jobs are off the loop, and not counted. At 10,000 spends a second with no lookups, in one run, the network sent 906,000 messages a second. The sequencer's loop was 22% busy, a certifier's 15% and a dispatcher's 13%.

Its test compares two sizes, and found one square term at once: each sync of marks copied every shard's record into new memory. The copy now reuses its buffer. The sync still writes every record, which the spacing of batches bounds.

Statuses, polls and their answers are 69% of those messages, and grow with replicas times gateways. To remove that would take a tier that relays statuses, and a gateway would then no longer know whether it can itself reach a replica.
