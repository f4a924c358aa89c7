# Bounding work in flight, in place of rates

**Decision.** A gateway that is offered too much bounds its requests in flight (`admission/window.go`). A client that is refused bounds its open tries at that gateway (`machine/throttle.go`, and its twin in TypeScript). Lookups get the room that spends leave. The gateway's [rate](gateway-pace.md) and the clients' [share](client-load.md) are gone.

A [rate that is forecast](capacity.md) now stands in front of the window, and the rules for opening it have changed.

**Method.** `benchmarks/run overload`, with one shard, seven certifiers and a gateway on two cores, and `bench` on three to five others. The machine's load was about 50, and the measured capacity C moved between 15,000 and 20,000 within an hour. Surges lasted 20 s. **A figure is one run unless it says otherwise.** A model did the work.

## The problem

At 4 C on streams, 44% of C was certified, and at 2 C by calls 23%. A trace of the gateway, twice a second, showed a cycle of 7 s. It took in three seconds' work in one, and then refused nearly everything. Clients cut their share to a 64th, the queue went, and 2 s after the last refusal all were back within 0.4 s.

Two things fed that. A spend's cost falls due 2.5 s after it is admitted, so any rate is corrected too late. And impatient clients ask again for as long as they wait, so a long queue makes its own load. A fifth of those who were refused did so too, and their polls soon outnumbered the spends. One throttle served both, so each refused poll held back spends.

The simulation had no refused clients who ask again. The `on-sale` scenarios now do, and the old rules collapse in them.

## What each step gained

At 80,000 a second on streams, as a share of 20,000 in the worst 10 s:

| Design | Certified | Refusals' p99 | Unknown |
|---|---|---|---|
| As it was | 44% | 3.8 s | 1,304 |
| Lookups are refused first, and have their own throttle | 57% | 5.9 s | 10,151 |
| That, and a rate that fills a window in two rounds. Clients still send a share | 47% | 8.3 s | 3,687 |
| **Windows at both ends** | 98% | 1.8 s | 101 |

I had expected a gateway with a memory to be enough. It was the client that swung. A share is cut for as long as the gateway works off its queue. A window cannot fall below what the gateway has taken, and opens as the answers come.

## Rules that the window needed

A bare window refuses a steady load whenever certification is late. Each rule was added for a simulated miss.

| Rule | Without it |
|---|---|
| It opens when more is offered than the pace at which queued answers leave | Waiting for half a round of late answers let in six seconds' work |
| The usual rate of spends passes | `gateway-after-outage` certified 82 to 85% on three seeds of five |
| But only up to twice the window | `on-sale-at-a-gateway` never recovered: the usual spends and their polls were too much, and waits passed 13 s |
| It starts at twice what was in flight a round before, or more | `committee-stands-still-near-peak` refused up to 3% |
| It does not shrink while a shard catches up | `outage-of-10-s` had 86% in its worst second, on one seed of five |
| Unless it opened first | A surge made rounds late and froze the window: `surge-4x` certified 83 to 91% on three seeds, against 91 to 99 |
| Shards that are all full count as late answers | `on-sale-at-a-shard` certified 79%, against 104% |
| A gateway tells leaders that it is refusing | Clients hid the surge, and the lead moved once or twice in each real one. With it, once in four runs |

Those figures are from when each rule went in. In the finished design the three rules for a backlog partly cover for each other. Without any one of them, at most one seed of three misses, and the same holds for sparing light callers and polls. So those five have only direct tests, and one or two could probably go.

Deleted: the test for a rising load, the wait in a dispatcher's inbox as a sign, a short wait to be read for some loads and a long one for others, and the client's halvings and its rest after a late refusal. **The gateway has more constants than before, not fewer:** ten for its cores and lookups, from four. The client has three, from four.

## Not kept

| Tried | Result |
|---|---|
| Deleting the rule for a leader that lookups swamp | `another-callers-lookups` missed on two seeds of five |
| A tight window after a long pause, to refuse the returning crowd at once | Recovery took 8 s, against 4. `outage-of-10-s` missed on two seeds of four |
| Answers get turns of 100 ms at the dispatcher, in place of going first when a second late | 126 and 104% of C, against 125 and 144%, with slower refusals |
| A window that shrinks by a tenth in a round | Four points more in `gateway-surge-10x`, and waits of up to 6.8 s in `surge-4x` |

## Figures

| Real processes | Before | After |
|---|---|---|
| 4 C on streams: certified; calm after; refusals' p99 | 44%; 11 s; 3.8 s, with C at 20,000 | 125 and 144%; 3 and 4 s; 0.8 and 0.9 s, with C at 15,000 |
| The same at 80,000 a second, on the way to the last design | 8,900 a second | 14,500 to 19,500 in four runs, calm after 7 to 9 s |
| 2 C by calls, with C at 3,330 | 23%; 7 s; 9.3 s, with 43,000 unknown and `bench` 9 s late | 128%; 1 s; 0.6 s, before the last rules |
| Recovery from 10 s of failure, at 13,600 a second | Over 12 s | 4 s |
| The same at 16,000, which filled both cores | 9 s, with 42,000 refused | 8 to over 12 s in four runs, with about 145,000 refused |
| Refused after 2 s of failure, at 15,000 | 14,406 and 98 | 0 and 221 |
| 4 C by calls | Not run | 98%; 9 s; 3.4 s, with `bench` 0.8 s late |
| 10 C on streams | Not run | 123%; 11 s |
| Recovery from 10 s of failure, at 12,000 | Not run | 2 and 4 s |
| Refused when certification takes 3 s, at 12,000 | Not run | 3,870 by the shard in one second, 0 and 0 |
| Sound spends refused in floods of forgeries and of lookups | Not run | None |

Over 100% is possible because C is a load with lookups, and with short waits.

| Simulated, % of capacity on three seeds | Before | After |
|---|---|---|
| `on-sale-on-one-machine` | 61 to 73 | 93 to 99 |
| `on-sale-at-a-shard` | 73 to 85 | 92 to 101 |
| `on-sale-at-a-gateway` | 40 to 44, and nothing afterwards | 55 to 61 |

## The queue of 12 s on many machines

In a surge on 56 machines, clients' p99 was 12 s. At the three gateways whose histograms I read, no spend took over 7.5 s from its arrival to its proof, and 98% took under 4 s. No gateway set a limit or said *unknown*. The four generators' waits rose with their own lateness: for one shard the p99 was 5.9, 7.2 and 8.9 s where they sent 0.4, 0.8 and 1.7 s late. So most of that queue stood in the generators or their sockets. The 22,000 *unknown* were about 3% of each shard's refusals. They are probably refusals of spends that the client had under way twice.

A second run, with the windows, certified 314,000 a second against 345,000. No gateway's window refused anything in it, as far as its metrics show. Seven leaders gave way to idle followers as *slower*, with delays of 0.2 to 0.4 s, and two more leads were then taken. A rise counted as the usual load once it had been kept up with for a second, and leaders' jitter had just begun to count against them. Now a load of 1.5 times the last minute's excuses slowness, whether or not anything is refused.

In that run one leader also refused 446 spends of a sudden load. From its metrics I infer that a moment's lateness began a flood. Demand must now exceed the aim for three pulses. **Both changes have only direct tests, and were not run on many machines.**

## Three regressions

[A review](reviews/changed-tests.md) found three things that the rates did and the window did not. Their tests pass again, unchanged.

| Cause | Rule |
|---|---|
| A new gateway has no usual rate, so it had no room for an outage's backlog | Until it has certified for two rounds, what it admits while a shard catches up counts as usual |
| Any load could wait half a round to be read, though only a round's proofs explain that | A load that has just doubled waits 150 ms, if no answer is queued |
| If other work fills the cores, answers always wait a little and never long. So no window opened, or it grew for ever | A round in which answers always queue opens it. While none waits long, it keeps its size |

At first the window kept its size in any round without an idle moment. That cost `gateway-surge-4x` one or two points on each of five seeds, and one seed its mark.

## Left

- **Refusals miss 250 ms.** Most seconds of a surge have a p99 of 0.1 to 0.4 s on full cores. The slow ones come with the shard's own refusals, which follow a wait for the window to the shard. That also keeps `surge-2x` and `surge-4x` on the list, with questions that go unanswered.
- **Calm 5 s after an on-sale** is missed in the simulation. Those who retry are real demand, several seconds' worth, and nothing tells them from new clients. Putting first tries first would meet the mark by refusing those who have waited longest, so I did not.
- **`on-sale-at-a-gateway` and `gateway-surge-10x`.** A poll of an accepted spend costs a whole proof, and a refusal a quarter of a spend.
- **`shard-heavy-caller` and `lookup-flood`** are the shard's share at work, which is unchanged. So are the misses of hung disks, little memory and a starved leader: see [catching up](catching-up.md#misses-that-stay).
- **Two simulated figures got worse.** `lookup-flood` refuses 9 to 13% three seconds after it ends, on three seeds of five, where it refused about 1%. `shard-surge-4x` certifies 87% on seed 3, with slow refusals, and 112 to 127% on the other four. [Both are now rarer](hidden-queues.md#after-a-flood-of-lookups).
- In an overload, lookups get as little as one for ten spends, unless their caller is light.
