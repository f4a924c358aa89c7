# A smaller rule for a full link

**Decision.** One rule limits newcomers while a gateway's link is full (`admission/link.go` and `trips.go`). It replaces [four ways to find a link full](full-link.md), and [the rule for a jam](bugs/link-full-of-packets-collapses.md#recovery). Open connections are limited only on a sign that no client can fake. A model did the work. Figures are from the simulated town of `datagramserver`, which is not deterministic.

## The problem

A test failed by chance: 30 s after a crowd had left a link of 2,000 packets a second, half of its capacity was still not served. A count of packets, with the gateway's rules taken away, showed why.

| 230 requests a second | Packets in, a second | Hellos for each request | Served |
|---|---|---|---|
| Before the crowd | 900 | 0.8 | All |
| 30 s after it | 4,400 | 9.5 | None |

**The jam is a second steady state.** A phone that is greeted and not answered sends twenty packets in its 8 s. Half of all packets are then lost, so the shard's TCP carries nothing, so no phone is answered. A phone that is turned away sends one. So the link clears only if the gateway turns newcomers away, and the failure was a run in which it did not. The old verdict needed five counts to hold in the same round, each over a few dozen packets. We did not catch a failing run, so cannot say which one missed.

## Why some guess stays

We wanted no rule that reads clients' behaviour. With none, a crowd of three times the capacity was served at 0% on a short queue and 23% with only the clients' side full, and the jam above never ended. A waiting room does not help by itself, as its pace must come from somewhere, and the cores' forecast is far too high for a narrow link. Only clients see a queue that lies beyond the socket. [Backing off in the phones](turns.md#silence) would need under 8.7 packets for a request in a jam, where a calm one takes 4.3.

So the guess stays, and does less harm when it is wrong:

- **Any one phone ends it.** There is a queue only while every trip is late.
- **It limits Hellos, handshakes and datagrams.** Streams and open connections are limited only while no spend is being accepted within 400 ms. That is the shards' word, and shows a link that they share.

## What each step gained

Percent of capacity served in the crowd's last 10 s, and the seconds after it until 98% is served. Each row includes those above it. The middle rows are one run each.

| Change | Long queue | Short queue | Clients' side | Packets: seconds |
|---|---|---|---|---|
| The old rules | 49 | 63 | 58 | 15, or never |
| One rule, found after 3 s, that spares streams | 47; 6 s | 52; 7 s | 80; 1 s | 17 |
| Found in about 1 s. Streams are limited while acceptances are late | 80; 2 s | 89; 2 s | 89; 3 s | 13 |
| **A Busy offers no turn while the link is full**; six runs | 81 to 87; 1 s | 86 to 89; 1 s | 97 to 103; 1 s | 8 to 9 |

- Streams that were always spared kept a backlog of 7 s in the shard's TCP.
- Hurried phones took the turns that a Busy offered. The link lost their calls, so the line overbooked for no-shows, and let in bursts of ten times the limit.

## Telling a flood from a burst of proofs

A committee that certifies several rounds at once fills a link that has room, and phones then repeat too. The table has the most that each sign reached on such links, in 17 to 21 seeds of each kind.

| Sign | With room | A flood, after 1 s |
|---|---|---|
| Rounds for which every trip is late | 1.7 | 1 |
| Rounds' worth of Hellos beyond the Requests that came | 4.6 | 2.3 to 6 |
| **Rounds' worth of Hellos beyond those and the answers that left** | 0.39 | About 1 |

The second refused requests in 9 runs of 34, with a slow committee or a stalling host. The third counts a burst of proofs as the work that it is. Its threshold is 1, and that of the first is 4.

## Patient phones

A line hides its demand, so the limit rose at once to infinity, and the link collapsed again every 5 s. We first had the limit rise slowly while there was a line. The line now [keeps a ceiling of its own](an-on-sale-on-real-processes.md#a-line-of-patient-phones). With the first, of 19,800 phones at three times the capacity, 98 to 100% are served within 85 s on each of the three links, and 99% of everyday requests beside them. The misses are on the short queue, and are *unknown*. One bucket for both kinds refused a quarter of the everyday ones. `go test -run Patient ./internal/gateway/datagramserver -crowds` plays it.

## Left

- A link that is full of packets still serves about 2% while a crowd that takes no turns lasts.
- 75 callers at 75 addresses can still have new clients turned away, where no honest phone's trip is as quick as theirs have been.
- By reasoning, a gateway that starts in a jam takes its trips for the usual ones, and a short queue is hidden if phones' distances vary by much more than it. Both were true before.
