# A bound from the first instant

**Decision.** A gateway always admits at a rate, which it forecasts from the processor time that requests have taken. The [window](windows.md) stays, but opens only in a surge, and now follows the shards' queues too. A model did the work. Figures are from the simulation under load unless they say otherwise, on seed 1 or the first two.

## The problem

A gateway admitted everything until its answers had queued for half a round. With certification taking 1.5 s, that is three or four seconds into a surge. On real processes, ten times the capacity left it holding 20 s of work within 2 s. Nothing gave a waiting room a pace, and a gateway could not tell how full the shards were until they refused.

No queue can show the limit in time: reading and sending on a spend is a quarter of its cost, and the rest falls due a round or more later. So something must know the cost beforehand.

## Three designs

Percent of capacity certified, and the longest wait for a proof where it matters.

| Design | Commit | Gateway at 4 C | At 10 C | On-sale at a gateway | 5 s after an outage |
|---|---|---|---|---|---|
| The window alone, as it was | 113ec90f | 93; 2.0 s | 81 | 62 | 100 |
| A rate alone, cut while answers are late | 33089438 | 81; 4.3 s | 64 | 53 | 79 |
| That, with a wait to be read, and the usual load let through | | 93; 3.1 s | 76 | 58 | 100 |
| A window of three seconds of capacity, always | 641ae9a7 | 89; 5.9 s | 71 | 44 | 85 |
| **A rate, and a window once something is late** | | 95; 2.9 s | 84 | 60 | 100 |

A rate learns of each mistake a round or two late, so it swings. A fixed window is too large when certification is quick, and too small after an outage. A rate has room for any backlog, since an outage does not change it, and a window drains a queue without swinging. So each does the half that it is good at.

The cost is a longer wait in a surge's first seconds where certification is quick: the forecast has 30% of headroom and half a second of burst.

## The forecast

It is the cores over the processor time for a request, in the last ten rounds. A third of a request's work is counted when it is admitted, or a rising load would look dearer just as it rose. A guess of 50,000 a second for each core stands in for a quarter of a second of measurements. I left it erring high: too low a forecast refuses with idle cores, and too high a one is corrected by the work done while answers queue.

Where all nodes share a machine, the forecast is several times too high, and the shards fill first. There the bound is theirs.

## What else each change gained

| Change | Before | After |
|---|---|---|
| Leaders report their queue, and the window follows the median | A line of patient phones at a full shard: 18% of them refused, and 12% of terminals' spends | None refused; terminals' p99 3.0 to 3.2 s |
| A caller is light if it has not risen and others have | Two large callers, of which one floods: 5 to 13% of the other's spends refused | None |
| A caller is light beside a quarter of the cost, not half, and skips a shard's share | `shard-heavy-caller` refused up to 4% | None, on ten seeds |
| A follower says when it has stopped reading its log, and another replica is asked | Up to 5% of questions about accepted spends refused in `surge-2x` and `surge-4x` | None |
| When every shard refuses, the refusal says `gateway_busy` | On real processes, wallets with a record of their sends heard *unknown* for each of a shard's refusals | They hear *refused*, and hold back |
| Lookups give way for 15 s after a surge, once answers wait half as long as is aimed for | `on-sale-in-four-sites` had a p99 of 2.0 s ten seconds later, on three seeds of four | 1.4 s on all four |

The fourth was a wrong answer. A follower that is a round behind reads only 300,000 spends ahead, and said that it knew nothing of the rest.

A flood whose clients hold back looks only a little larger than a steady caller. That is why cost alone could not tell them apart.

## Not kept

| Tried | Result |
|---|---|
| No light callers, but a floor under a shard's aim, and a second draw for what its leader refuses | 5 to 6% of sound spends refused in `shard-heavy-caller` |
| Lookups stand six times as high in the lottery, in place of a rate of their own | `lookup-flood` waited 6 to 9 s on every seed, against under 5 |
| Light callers after an outage too | Callers who were held back looked light, and were refused late: 72 to 96% in the worst second of `outage-of-10-s` |
| Deleting the shard's rule for a crowd after a pause | Better on four seeds, and 6% in the worst second of the fifth |
| Deleting the shard's share | Waits of 6 to 7 s in `shard-surge-2x` and `weak-certifiers` |
| Deleting the shard's limit on the length of a burst | Waits of 13 s in `shard-surge-2x` |
| Telling leaders that the gateway is full when only they are | A starved leader kept the lead, and 16% were refused |

## The link's rules stay

They guess from phones' round trips that a link is full, and [75 tokens can fake that](bugs/tokens-pretend-that-the-link-is-full.md). I took them away, and ran `TestAFullLinkKeepsServingAndRecovers`. Percent of capacity served, one run each:

| Rules | Stated capacity | Long queue, from cold | Short queue | Clients' side only |
|---|---|---|---|---|
| Kept | None | 43 | 74 | 76 |
| Gone | None | 0 | 0 | 22 |
| Gone | The link's | 0 | 0 | 77, with many turned to HTTPS |
| Gone | Four fifths of it | 0 | 82 | 80 |

A link's queue lies beyond the socket, so only clients see it. With no setting, nothing else holds. A stated rate does, if it is well under the link's, but for the cold start. That run still took a second's upload at once, which a stated capacity no longer does. c23910b3 is the gateway without the rules.

## The crowd after an outage

Once a spend was accepted only after its witness, `outage-of-10-s` missed on three seeds of four, and spends from before the outage outlasted their clients. The crowd that a pause has turned away comes back just as the backlog needs the cores. It is now let in at 1.65 times the usual rate.

| Times the usual rate | Percent certified in the worst second, on eight seeds |
|---|---|
| 1.5 | 98, 91, and 100 on six |
| **1.65** | 99, 97, and 100 on six |
| 1.8 | 97, 94, and 100 on six |
| 1.8, with a shard's refusals not called busy | 60, 89, 97, 98, and 100 on four |

Those seeds chose the figure. After other changes to the tree, five seeds of twelve miss the mark of 99, with 94 to 98. Clients hold back for a second or two after their last refusal.

## Mistakes

- The rate's clock began at zero, and tests' clocks are below that, so it never drained there. I blamed the link for a whole experiment.
- Called phones were charged to the link, and their pace was what others left. So they once took it all, and others could never come back.
- A window that grew ever faster whenever answers were quick swung between nothing and three times the capacity, by single calls on one core. No scenario needed that growth in the end, so it has gone. Calls were not measured again.

## Left

- **There are more lines, not fewer.** Gateway admission went from 957 to 1211, with the forecast, the line and bystanders. The shard's flow and lead lost no rule: each that I took away cost a scenario.
- On real processes, with every server on one crowded core and surges of 20 s, 3.3 times the capacity certified 105% on streams and 206% by datagram, of capacities that were set roughly. Those left 0.3 and 0.4% *unknown*, against a mark of 0.1. By calls, `bench` fell behind in every run.
- A refusal by one shard of several is still *unknown* to a wallet that has only a record of its sends.
- `gateway-surge-10x` certifies 83%, and `on-sale-at-a-gateway` 58%. Each refusal still asks a follower, and each poll costs a proof.
