# One copy for each far site, and each sibling once

**Decision.** Where two of a slice's [five seats](five-seats-check.md) share a far site, one forwards its entries and witness to the other. A connection that carries proofs sends a recurring sibling hash as two bytes.

## The problem

In four sites, three quarters of all bytes crossed between sites: 5,790 a spend. Those are the ones that are paid for, and that a thin link limits.

`go run ./benchmarks/run cost` counts them from the kernel's sockets, so it measures any release, with TLS.

Two shards and four gateways in four sites, on 4M leaves at 14,000 a second. Each row adds to the one above, and is one run on crowded cores.

    go run ./benchmarks/run -keelstone PROGRAM -up '--leaves 4000000 --shards 2 --gateways 4 --sites a,b,c,d' -rate 14000 -duration 8s far-cost

| Bytes a spend | Between nodes | Between sites |
|---|--:|--:|
| d23a4452 | 7,516 | 5,790 |
| 113ec90f | 7,666 | 5,765 |
| Five seats | 6,665 | 4,747 |
| One copy for each far site | 6,510 | 3,841 |
| Each sibling once | 6,271 | 3,728 |
| No separate evidence | 4,493: **0.60** | 2,457: **0.42** |

The first two rows had no delay between most sites. On one shard in one site at 15,000 a second, the siblings saved 372 B, and all together gave 4,627 against 7,956: 0.58. At 90,000 a second they saved about 450. The aims are 0.45 between sites, and 0.55 between nodes at 90,000 a second, where proofs and witnesses share more.

## Forwarding

The second seat must know that the bytes are the leader's. A false entry would keep the true one out, and a false part makes a seat drop the slice, so two liars could disable two honest seats as well.

| Option | Why not |
|---|---|
| Believe the neighbour | As above |
| The leader signs each message | A neighbour can replay an old slice's parts, which push the present one out of a seat's bounded memory |
| A follower in that site makes the witness itself | About 1 KB a spend would cross. But it would build each step, where now it builds a round once, and its slowness would be the seats' |
| **The leader sends the second seat the rest of the message, with the hash of its data** | Chosen. Nothing counts that the leader has not just announced on its own link. It takes one SHA-256 at each end |

There is no fallback of its own. To the leader, a seat whose forwarder fails is a late seat, so a reserve is called, and the late one is also sent the parts directly. A forwarder is one of the five, so it could delay the slice as much by attesting late.

What it gains is a way to frame its neighbour. So a seat is not charged for a miss while it depends on another. Instead both get their own copies for 30 s, and twice as long each time. A seat that is 12 ms late on average gets its own copy too.

Followers' entries are not shared with the seats in their site. That would save at most 330 B a spend, and would make the log wait for a node that may lie.

## Siblings

A round's proofs share the top of the tree. Both ends of a connection keep a table of the siblings that it has carried, found by each hash's own first two bytes, so neither needs the state's ID or the round. The transport packs and unpacks, and the gateway sees ordinary proofs.

| Bytes saved a proof, of 30,000 a round at depth 22 | 2^14 slots | 2^15 | 2^16 |
|---|---|---|---|
| Stop looking at the first new sibling | 296 | 316 | 333 |
| At the second in a row | **319** | 341 | 358 |
| At the third | 319 | 343 | 362 |
| At the fourth | 315 | 340 | 362 |

One multiproof for the round would save about 440 (calculated), but no proof could leave until all were made. Sharing only within one message, which needs no table, would save about 230. The table takes 512 KiB at most, and none on a link with under 64 proofs a second. Packing takes about 0.5 µs a proof on the leader, which is about what sending those bytes took. So it saves bytes, and no time.
