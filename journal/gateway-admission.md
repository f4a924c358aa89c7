# A gateway admits what it can serve

**The problem.** One core offered 40,000 single calls a second certified under 1% of them, refused almost none, took gigabytes and
lost its links to healthy replicas. Its only bounds were two million pending requests and 8 GiB. A gateway with a narrow link kept its clients.

**Decision.** A pure controller gives a rate (`admission`): none until the gateway falls behind, and then the pace that it showed. Newcomers are refused at their first packet.
 Clients' work reaches the cores in turns (`usher.go`). The SDKs hold back from a
gateway that says it is busy, and leave one that is slower than another. [The manual](../docs/reference/api.md#busy-slow-and-silent-gateways) has the rules.

## The first controller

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

It started at 11,000 calls for each of `GOMAXPROCS`, and fell by at most a factor of e in a round. On the busy machine it certified 5,000 to 7,100 calls a second
of 16,000 to 40,000, and 114,000 to 126,000 streamed spends of 250,000 to 480,000. On a quiet one it collapsed at four times capacity, with 23 to 70% unknown.

## The second

- **Why it collapsed.** The guess was a core slower than assumed. But that gateway had been pinned after its start, and still had eight threads, so it began at
  88,000 calls a second and served 6,000. A noisy neighbour does the same. So the table of costs and the count of cores are gone.
- **Datagrams queued where no sign looked:** in a goroutine each, waiting for its token's check, and in the writers' list. One core offered 10,000 a second had a p99 of 7.4 s, and refused 28.
  Readers now check tokens themselves, so the queue is the socket, and the writers' list is a sign.
- **A new phone cannot be asked to hold back,** so only a cheap refusal helps. A Hello draws Busy. A TLS connection gets its alert straight from the accepting loop.

| Tried, on the busy machine | What went wrong |
|---|---|
| What was finished, over the strain, and no limit when calm | Clients held back, the gateway looked calm, the limit went, and they all came back. 2,200 to 4,800 of about 7,000 |
| The same, smoothed | The rate drifted to twice capacity in the calm. Without a direct refusal for waiting, 60,000 unread calls piled up and pings timed out |
| Half the time each for readers and answers | Refusals reached clients later, and so the backlog was larger |
| **The pace while behind, held for four rounds** | Chosen. Judging and finishing count half a request each, so it is known before any round has ended |
| Refusing handshakes by the age of the line | It let 2,000 in before it showed, and their calls were then refused. So they are counted: 128 a core left 385 of 750 a second at four times, and 64 leaves about 700 |

| Compared on the quiet machine, certified a second | Result |
|---|---|
| The Go client sends nothing for as long as a refusal took | 4,800 to 6,100 of 24,000 and none unknown, against 3,800 to 4,500 and up to 489 unknown. Four runs each |
| Turns of 4 or 8 KiB; the pace of the last two rounds or the best two | No difference beyond the noise in 36 runs: 3,300 to 5,300 of 24,000, with three gateways on a disturbed host. Short turns refused a little sooner |
| A backlog of datagrams after 50 ms, and then after 150 ms by the clock | Gateways with idle cores turned away 1 to 7% of phones, behind a round's proofs or a stall. It is 150 ms, and a gap counts for 25 at most |

## Figures

One core of a quiet EPYC without IFMA, for 8 or 10 s. Certified spends a second are counted from the fourth second. The refusals' p99, in ms and in brackets, is a light client's.
No spend was unknown or wrong, the gateway stayed under 1.3 GiB, and half its capacity lost nothing 3 s after.

| Carrier | Capacity | Twice that | Four times |
|---|---|---|---|
| Calls, after a ramp | 5,951; 6,843 | 7,105 (93); 7,342 (148) | 7,375 (342); 6,761 (303) |
| Calls, 21,000 at a fresh gateway | | | 4,802 (452); 5,352 (348) |
| Streams, one run, of 87,000 and 174,000 | Not found: a fresh gateway refused a tenth of 50,000 | 58,048 (160) | 45,231 (317) |
| Datagrams, of 12,000 and 24,000 | Of 6,000: 5,493; 5,436; 5,248 | 5,810 (158); 5,105 (174); 5,283 (130) | 4,879 (755); 4,107 (868); 4,333 (753) |
| New HTTPS connections, of 1,500 and 3,000 | Of 750: 776; 689; 725 | 871 (21); 742 (24); 762 (19) | 740 (22); 669 (22); 684 (19) |

Then a stall at the start of 70,000 streamed spends a second, on the busy machine, left a rate that refused 30% with half the core idle. So no rate is set until the gateway
has been behind for half a round. Only these were run again:

| Offered | Certified a second |
|---|---|
| 24,000 calls, at a fresh gateway | 3,105 (914), with `bench` 0.3 s late; 5,066 (424); 6,636 (648) |
| 12,000 calls, after that | 5,929 (311); 4,882 (564); 5,346 (399) |
| 50,000 on streams, at a fresh gateway, which is about its capacity | A quarter refused; none, with p99 1.5 s; none, with p99 2.1 s |
| 240,000 on streams | 44,010; 44,397; 39,562 |

So 90% is missed in most runs at four times by datagrams, streams and a fresh gateway's calls, and 0.5 s by datagrams and in some runs of calls.
The flooding clients' own refusals had a p99 of up to 3.8 s in calls, and 9.9 s on streams.

## Left

- The first second of a flood admits two to four seconds' work, as nothing yet shows what its answers will cost. The next two or three are spent catching up.
- Refusing a call still costs half of serving it. Dropping its frames before `net/http` would cure that, but needs a second parser of HTTP/2.
- A phone with a kept key sends no Hello, so its refusal costs a key exchange and a token's check. No flood of those was measured.
- A stall of 170 ms at 1,500 connections a second turns away those beyond the count, though the gateway has cores to spare.
- The code is no shorter: about 730 lines, from 715. The TypeScript client does not rest after a late refusal.
- Waste is known by caller. On an open network everyone is one caller, and a maker's devices are not judged together.
- The window to each shard in `dispatch`, and the bound on one stream's pending requests, are still rules of their own.

## Unsent answers

At 1.4 million spends a second, 2.6 GB sat in the gateways' sockets and 0.6% was refused. A gateway counted an answer as sent once the kernel had it. We reproduced that with 200 streams behind `tc` at 40 Mbit/s, which carries about 4,000 spends a second, in a surge of 10 s. Each row includes those above it, and is one run.

| Change | Unknown at 20,000 a second | Refused |
|---|---|---|
| None | 147,310 | 96 |
| `TCP_NOTSENT_LOWAT`, and a stream is refused while what it is owed would take 1.5 to 3 rounds to leave | 84,455 | 81,532 |
| Its refusals leave before its proofs | 11,230 | 158,357 |

The first change alone did limit admission within 2 s, but the refusals queued behind the proofs. The second matters on a full core too. In the simulation under load, one gateway on one core certified 68 and 76% of its capacity at twice that, and 44% at four times. With refusals first it certified 95 and 96%, and 90 and 92%.

Each stream is judged by its own speed. A sign for the whole gateway would let clients that read slowly have others refused. The price is that TCP shares a full link evenly, so the busiest streams keep the backlog of the surge's first seconds for as long as it lasts. Those are probably the unknown that remain, and a fifth of the usual load was still refused 3 s after.

Light streams on a lossy link were at first refused too, as their nearly empty chunks were counted whole: a link at about its capacity certified 76% in place of 99%. Only a stream with a whole chunk waiting is now judged.

**Not cured:** a link that is full inwards too (`link.narrow` at 5 MiB a second). The leader's connection gets one share among hundreds, while lookups from followers stay quick, so the gateway sees it 6 s late and certifies next to nothing.

## One rate

The cores and the link had a rate each, with two ways to lift the limit. They now share one. Three attempts to share more each served less in `fulllink_test.go`, or failed it, in three runs: one rule for the rise, letting the cores' pace raise the rate of a full link, and forgetting the usual trip after four rounds with few repeats. Commit edc4b62 has all three. Those runs also had the needless copies to a silent shard that [accepted-questions.md](accepted-questions.md) describes, so they do not show each attempt's cost by itself.

The rate for the cores was later [rebuilt with no memory](gateway-pace.md), and refusals [made fair](fair-shares.md).
