# A gateway admits what it can serve

**The problem.** One core offered 40,000 single calls a second certified under 1% of them, refused almost none, took gigabytes and
lost its links to healthy replicas. Its only bounds were two million pending requests and 8 GiB. A gateway with a narrow link kept its clients.

**Decision.** A pure controller gives a rate (`admission`). Clients' work reaches the cores in turns (`usher.go`). The SDKs hold back from a
gateway that says it is busy, and leave one that is slower than another. [The manual](../docs/api.md#busy-slow-and-silent-gateways) has the rules.

## What was tried

All runs had the gateway on one core of a shared 32-core virtual machine whose load average was 40 to 200, so the core served 5,000 to
7,000 calls a second where a quiet one serves 11,000. Each ran once, for 8 s on 400 connections. They show shapes and not small differences.

| Design | Spends certified, of 40,000 a second | What went wrong |
|---|---|---|
| Refuse a share that grows with the queues; a refused connection rests for 1 s | 260 to 5,200 | Two thirds of a call's cost falls due a round later, so three times too much was in before any queue showed. Rested connections all woke together |
| The same, with clients that send a share | 0 to 600 | The same. Clients then hung up for want of pings, and sent everything again |
| A rate, from the last round's finished work | 42,000 to 50,000 | With streams, the dispatcher and the controller's own timer waited seconds for a core, and a goroutine that measured that wait was starved too |
| **A rate, and turns at the cores** | 32,000 to 57,000 | See the figures below |

- **The SDK must refuse too.** A refused HTTP/2 call costs over half of a served one, so at twice capacity refusals alone leave nothing.
  A refused streamed request costs about half as well, which I had guessed to be a tenth.
- **One cut for a burst of refusals.** Cutting for each left a gateway of streams a third used. In a model of 400 connections whose refusals
  take 150 ms to arrive, the share of the rate that was used was 0.37 with a cut for each, 0.80 with one in 100 ms, and 0.95 with one in 250 ms.
  Longer gaps leave more calls for the gateway to refuse, and with 200 ms a flood of calls left 28,000 unknown. So it is 100 ms, and 200 on the Go client's streams.
- **The age of a round's answers measures use.** If passing them on takes 0.7 of a round, the core is about 80% used. Queues that
  appear only past 100% could not steer the rate below that.
- **The link is judged by the quickest shard,** because clients' own links are slow for their own reasons, and one slow shard must not
  close the gateway. Delay alone refuses nobody, or a lone distant gateway would serve nobody. Clients find that case out themselves.
- **Extra tries start at none.** Any starting credit is spent by every new phone at once when certification is slow. So a wallet that makes
  a few requests is helped only by refusals and by silence.
- **Connections that ignore refusals** were first known by their count of them. That caught the SDK's busiest connections before their
  first refusal had reached them. They are now known by how long they go on.

Wrong guess: that `runtime.Gosched` waits for one pass of the run queue. Go looks at its global queue once in 61 turns, so the usher
reads the number of runnable goroutines.

## Figures

One run each of 10 s, on the same busy machine, with the gateway on one core. That core certified at most about 7,000 calls or
120,000 streamed spends a second. No answer was wrong.

| Offered a second | Certified a second | Unknown | Refusals' p99, ms | Peak MiB |
|---|---|---|---|---|
| 14,000 calls, the second release | 2,600, nearly all in the first 4 s | 115,000 | 8,250 | 2,733 |
| 8,000 calls | 6,600 | 0 | 525 | 776 |
| 16,000 calls | 7,100 | 0 | 351 | 657 |
| 32,000 calls | 5,000 | 0 | 876 | 730 |
| 40,000 calls | 5,300 | 0 | 1,521 | 699 |
| 250,000 on streams | 126,000 | 0 | 294 | 1,198 |
| 480,000 on streams, with `bench` 0.4 s behind | 114,000 | 0 | 1,142 | 840 |

A second after the 40,000, all of 4,000 a second were certified, with a p99 of 1,029 ms. At four times capacity in calls it misses both
90% of capacity and 0.5 s, and the rate swings between 30% and 100%. Earlier runs of that case, with slightly other constants, gave from
2,000 to 5,200 a second, and up to 28,000 unknown. The first and the last two rows ran with real-time priority, which may have cost the gateway some of
its core. Figures from a quiet machine are in [One controller](lead-and-admission.md).

## Left

- The rate rises by a quarter each round. A gateway whose cores are faster than assumed, and whose load jumps past 11,000 calls a core, refuses some for a few rounds.
- Waste is known by caller. On an open network everyone is one caller, and a maker's devices are not judged together.
- Passes are for the gateway that admitted the spend. Another busy gateway may refuse the question.
- The window to each shard in `dispatch`, and the bound on one stream's pending requests, are still rules of their own.
