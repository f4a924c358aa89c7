# Three queues that admission did not see

**Decision.** A WebSocket is read 64 KiB at a turn, and one that stays behind is refused alone. A round that a surge makes late is no outage. A connection is read last only if most of its calls are refused.

**Method.** As for [the windows](windows.md), with the servers on one or two cores and `bench` on four or five others. The rest of the machine was busy. A figure is one run, and a model did the work.

## The queue in the sockets

On one core, 4 C on streams collapsed: 403,000 of 719,000 spends ended *unknown*, and none that was sent in the 12 s afterwards got a proof. No stream had broken. In most seconds no client held anything back, because the gateway refused nothing.

A stream was read 4 KiB at a turn, which is about 25 spends, and admission saw the wait for one turn. That stayed short while ten seconds of requests stood in the sockets. The busiest stream carries a fifth of the load, so it fell behind first. Its impatient clients then sent their spends again, and a repeat is never held back.

| One core, C of 8,000 | Certified in the worst 10 s | Refusals' p99 | Calm after | Unknown |
|---|---|---|---|---|
| As it was, twice | 87 and 83% | 11.6 and 11.3 s | Never | 403,000 and 479,000 |
| A stream that is not read to its end for 650 ms is refused | 92% | 11.3 s | 10 s | 929 |
| **That, and turns of 64 KiB** | 127% | 0.9 s | 4 s | 80 |

Clients gave up after 30 s in the first row, and after 15 s in the others. Longer turns were not run alone. The simulation has one queue for all streams, so it could not show this.

It may be [the queue of 12 s on many machines](windows.md#the-queue-of-12-s-on-many-machines), which stood before the gateways' clocks began. That is a guess.

## A surge that excused itself

A surge makes a round late. Leaders took that for [an outage](catching-up.md), so they put spends off for half a second before they refused them. Gateways took it for one too, and kept their windows wide. A window also grew by a quarter in each round for as long as anything else refused requests: one reached 24 million, with 4,000 in flight.

- A leader ignores an outage that begins in a surge. A surge begins with its own flood, and lasts while it or a gateway refuses spends. Without the gateways' part the miss stayed, as their windows hide the flood within two seconds.
- A gateway makes no room for a backlog if its load had doubled first.
- A window grows only while it is full.

| Simulated | Before | After |
|---|---|---|
| `on-sale-in-four-sites`, three seeds: certified; longest wait | 65 to 71%; 12.6 to 13.7 s | 79 to 82%; 5.3 to 6.7 s |
| The same: not certified 10 s later | 47, 0 and 16% | None |
| `on-sale-at-a-shard`: slow refusals, or under 90% | Two seeds of five | None of 16 |

The three rules were measured together, and the first two rows are from before the gateways' part of the first rule. The cost is that a true outage in a surge gets no allowance.

Three real shards on two cores, with two gateways on a third, were offered 42,000 a second. Before, they certified 15,600 a second, left 5,300 *unknown* and were calm after 6 s. Midway through these changes it was 13,000, 700 and 4 s, so throughput may have lost something. The finished code, offered 31,000 for 40 s, certified 20,100 and was calm after 2 s. Its longest wait was still 8.6 s.

**Not kept:** shrinking a window whenever all shards refuse. It gained 0 to 10 points in four sites, but `shard-heavy-caller` refused up to 12% of sound spends, against 4%.

## The penalty that fell on the SDK

A connection that is refused steadily for 2 s is read last, for up to a second at each turn. That was meant for programs that ignore refusals. But a client with a window is refused now and then for as long as a surge lasts.

| 4 C by calls, two runs each | Longest wait | Refusals' p99 |
|---|---|---|
| As it was | 6.3 and 14.7 s | 1.1 and 1.3 s |
| **Only if most of its calls are refused** | 4.5 and 4.6 s | 1.1 and 1.9 s |
| No penalty, which would leave such programs unchecked | 5.2 and 5.9 s | 0.6 and 0.8 s |

## After a flood of lookups

I had blamed the clients' windows for the spends that `lookup-flood` refused 3 s later. They were refused as wasteful: that limit grew by a twentieth at each sign, from almost nothing. After a calm round it now grows ever faster. Three seeds of five missed, and now three of 16 do, by 0.4, 4 and 15%. In the worst, the leader was still refusing 2.5 s after the flood.

`shard-surge-4x` meets its marks on the first twelve seeds. Two of the next four have slow refusals.

## Figures

Two cores. C was measured at 14,700 on streams, where 16,000 had seven refusals, and at 3,600 by calls. Surges and floods took it as 16,000. Surges lasted 20 s.

| Case | Result |
|---|---|
| Certification takes 3 s; fails for 2 s; a leader is killed | None refused or unknown |
| It fails for 10 s | Calm after 2 s |
| 2 C on streams: certified; refusals' p99; calm after | 136 and 126%; 0.5 and 0.7 s; 0 s |
| 4 C on streams | 157 and 116%; 0.3 and 0.5 s; 2 and 5 s |
| 10 C on streams, with `bench` 0.35 s late | 96 and 128%; calm after 10 s |
| 2 C by calls | 99%; 1.1 s; 1 s |
| 4 C by calls | 64%; 3.9 s; 9 s. Two surges of 16 s had 144 and 154%; 1.1 and 1.9 s; 6 and 2 s |
| Forgeries; three slow seats | None refused |
| Old lookups | 215, 0 and 0 refused |

## Left

- **Refusals miss 250 ms.** Each asks a follower first, and here both wait for full cores.
- **4 C by calls sometimes falls far below C.** It was 38% once, before the last change. I did not catch a bad run in a profile. In a good one, Go's HTTP/2 server took a quarter of the gateway's time to go through a connection's open calls after each frame. That cost grows with the queue. Fewer than 1,024 calls to a connection would bound it, but that limit is promised to clients.
- **Calm after 10 C.** A fifth of the refused ask again each second for 15 s, which is many times C.
- **`failing-committee-near-peak-overloads-the-shard`** refused none of 2.9 million spends on six cores, at 22,000 a second and a million leaves. It stays listed until it has run at its own size.
- **Six of the shard's rules no longer have a scenario that fails without them:** `last-mark-counts`, `rate-climbs`, `window-as-capacity`, `one-step-is-no-queue`, `share` and `share-of-lookups`. Their planted removals were missed before the change to outages too.
