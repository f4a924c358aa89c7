# Phones at the peak, and in a surge

**The problem.** On many machines, phones behind 60 ms and 1% loss had a p99 of 1,715 ms. Streams had 1,490, and the aim is 1,600. We guessed that lost datagrams cost too much.

## What a loss costs

That guess was wrong. These are from the simulated town, at 1,000 requests a second with proofs 320 to 420 ms after the close, one run each.

| p50, p99 in ms | The first 8 s | The next 22 |
|---|---|---|
| No loss | 1,158, 1,520 | 1,010, 1,509 |
| 1% each way | 1,168, 1,610 | 1,025, 1,535 |
| The same, with a Hello repeated after 125 ms and not 150 | 1,170, 1,598 | 1,026, 1,539 |

A loss that costs 200 ms passes the p99 only for the oldest fifth of a round's spends. So all losses add 26 ms, beside the 120 that a new phone's two round trips must. The quicker Hello gains nothing that shows. It took a link full of bytes from 89% to 80%, and one full of packets from 96% of its room to none. So 150 ms stayed, while the link had that control. [The merge](work-set-aside.md) dropped the control, and **the wait is 125 ms again.**

**The pace matters more.** While it is low, every proof of a round is nearly as late as the oldest, so every loss counts. It takes five seconds to rise. One lossy second in those left it rising by 7% a second, for half a minute. It now rises quickly again once it is a quarter past the pace that failed. By calculation that takes 10 s. Whether the run on many machines met such a second is not known.

## A gateway that is short of cores

Readers refused Hellos once the socket had not been empty for 350 ms, and stopped as soon as it was. That swung. Each swing's queue outlasted the phones' waits, so they sent everything again. A shorter bound [refuses phones behind a round's proofs](pacing-proofs.md). So the first backlog still needs 350 ms, and later ones only 40, while over a fifth of the time goes in refusing.

A gateway had a third of a core, and was offered 7,500 spends a second for 12 s. The old and new builds took turns.

| | Certified a second: before; after | Hellos repeated: before; after |
|---|---|---|
| By datagram, two runs | 3,410 and 4,270; 5,390 and 5,310 | 44,755 and 26,032; 86 and 5,971 |
| A twentieth by HTTPS, one run | 3,340; 3,950 | 8,725; 5,297 |

All were calm a second after. The surge's second second still falls to between a third and three fifths of that rate.

**Not kept.** Such a gateway's own lateness also passes for a full link. We tried ignoring a queue while requests mostly waited 25 ms for a core. With a whole network on one core, that certified 48,000, 39,000 and 47,000 spends, against 59,000, 52,000 and 42,000 without. The mistaken limit was doing the readers' job. That was before the change above.
