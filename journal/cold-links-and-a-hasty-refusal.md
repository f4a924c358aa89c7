# Cold links, and a hasty refusal

**The problem.** In the third run [on many machines](four-sites-on-many-machines.md), two cuts of the sequencer's site gave waits of 4.4 and 3.7 s, where the second run had 2.2. Twelve seconds into one of them, 4,080 spends were refused. The hosts stole about a fifth of the machines' time, and up to half. Was that all, or had we broken something?

We found no regression, but two old faults that slow machines bring out. This account is from logs, and metrics taken once a second.

## Where the seconds went

Times are from the cut, which reached the machines within about 0.1 s.

| | One seat and three leaders lost | Two seats and three leaders lost |
|---|---|---|
| Followers notice | 0.4 s | 0.3 to 0.4 |
| New leaders begin | 0.75 to 0.8 | 0.75 to 0.8 |
| Candidates stand | 0.79, 0.81, 0.82 and 1.01 | 0.48 and 0.62 |
| One is outbid, and tries again | 1.03 | |
| It sequences | 1.41 | 0.83 |
| Three rounds are done | By 2.8 | By about 2 |
| Waits are below 3 s again | After five seconds' spends | After three |

**Candidates met.** Each has a turn of 120 ms, which allows for one and a half round trips. But candidates of different shards have nothing to say to each other, so their links had closed. A connection takes three more round trips, or 90 ms, and the next turn began before the first candidate was heard. In the first cut, busy machines also shifted the turns, and the duel cost a second attempt. The simulation has no connections, and could not show this.

**The rest was slow machines.** The first cut's three rounds took 1.33 s, of which 0.85 was waiting for slices. Three of the six seats that were left took three to nine times as long over a slice as the others, so every quorum needed two of them. The two slowest checked under 200,000 spends a second, with 150,000 still arriving. One new leader had lost half its time to its host, and certified 11,500 spends in its first four rounds, of 44,000 that waited.

| Suspect | Evidence |
|---|---|
| The tie-break in elections | All six elections took one term and about 0.4 s |
| Links that close sooner | That change was to the background lane, which none of this uses |
| Fewer threads outside the busy part of a round | Not ruled out, as no metric shows threads. Its rule leaves a busy node all of them |
| The last step's new timing | Not ruled out. No shard was left out of those three rounds |

That seven of twelve leads ended in one site had no cost that we could find.

## The refusals

All were of one shard, whose leader lost no time to its host, and which gave `slices` as the reason. With two seats gone, each step needed a seat that took 0.3 s for a slice. One round was late, and about a round and a half of spends waited.

Admission has a rule for a round's work behind a late step, once a spend has missed a round: it believes only what is being attested, down to half of the usual rate. That turns a queue of 1.4 rounds into a wait of 2.8, at which the rate is zero. The bucket then holds nothing, so the next spend begins a flood, and all gateways refuse. The real p99 was 2.7 s, proofs included, and was 1.8 two seconds later. No metric names the rule, but no other reaches zero on those figures, and a unit test with them does.

While just five seats answer, and outside a flood, that guess now only holds the shard to its usual rate. A flood still begins if more than that is offered, or once the queue is over two rounds at the usual rate. The price is that a shard whose seats really have slowed to half queues up to twice as much before it first refuses. We first applied this with any number of seats. That made *lookup-flood* and *on-sale-on-one-machine* miss a target, each on one seed of five.

## Links on standby

The same handshakes were [suspected](trimming-the-calm-wait.md#a-slow-site-still-misses) when a site turns slow: its gateway dials the new leader, and then the leader dials back with the answers. Between sites, these links are now kept open:

- those among the candidates, always;
- a gateway's to every replica of a shard that it is sending to;
- a replica's to each gateway that is connected so, and meanwhile to its own shard.

Each of four sites turned slow in a new network, on three crowded cores. With the change, all four kept 99.9% within 3 s. Without it, two of four missed, at 3.45 and 3.54 s. With it again, the p99.9s were 2.26, 2.50, 2.65 and 2.95 s. Other tests shared those cores, most of all in the second set, so the [earlier four misses](trimming-the-calm-wait.md#a-slow-site-still-misses) are the fairer baseline. The margin is thin, and the gain for candidates has not been timed by itself.

| Not built | Why |
|---|---|
| Keeping them all, always | With 24 shards and 12 gateways that is 6,900 heartbeats a second, or an estimated tenth of the idle cost |
| Spare connections with no heartbeats | Free, but both ends must agree on it, and a dead one would be found only when it is needed |
| Links from followers to seats, and between every candidate and every leader | About 90 ms each, for some 3,400 heartbeats a second on twelve shards |
| A longer turn | It delays every takeover whose first candidate is gone too |

A network without sites opens nothing more. An idle one with sites has at most 30 more connections, with 120 heartbeats a second: under 0.01 cores, at [45 µs](a-quiet-network.md) each. Under load, twelve shards and eight gateways have at most 1,400 more a second. These costs are counted, and not measured. TCP's slow start remains, at [about 200 ms](where-a-calm-wait-goes.md) for a new leader's first step.
