# One state machine for a request

**Problem.** The Go client had three retry engines. Calls had a loop over gateways, a hedge and a race of handshakes. Streams had
a review, a scout, steering and a stand-in connection. Datagrams had a loop of their own, inside the calls' one. Each kept
its own account of whether a spend might have been logged. They also made a late answer add load: repeats came at a fixed
interval, and 600 ms of quiet meant HTTPS. On a simulated link that was 84% full, phones sent and drew 135 datagrams each,
and 3,914 of 7,200 were never certified.

**Decision.** One pure machine, in `internal/client/machine`, with traces that both SDKs pass.
[The rules](../docs/reference/requests.md) are in the docs.

## What made one machine possible

A Hello and a handshake are the same thing: they give nothing away, so they can race freely. Once a try is *opened* and
then *sent*, the race of Hellos, the race of handshakes, the hedge and the pause between retries are one timer. It
costs budget only when it fires beside a try that is still relied on.

A stream then needs no policy of its own. It dials a link when a try is opened at a gateway, tells the tries on a link
when that is ready, silent or lost, and drops a link that is not used. The scout, steering, the stand-in and the second way
of going home were deleted.

| Weighed on paper | Why not |
|---|---|
| Let the stream choose the gateway, and give the machine one "gateway" | It keeps the scout and steering, which are a second hedge |
| A timer for each request on a stream | 150,000 a second. One timer scans an array of times, at most 20 times a second |
| Put verification in the machine | The traces would need certificates, and a port could not be checked apart from its cryptography |
| Every notice puts off the extra try | A gateway that has lost its shard gives notices for ever. Only the first notice and the acceptance do |
| No HTTPS once any Key has come | A path that drops only Requests would never get through. Two silent tries and a third Key show that the link is not merely slow |

**It is not shorter.** The client's Go, without tests or the gate, went from 4,612 lines to about 5,150. The choice among a
gateway's addresses is 216 of those. The machine is about 1,130, and its two drivers still have to turn sockets into events.
I had expected it to shrink. What fell is the number of places that decide.

## False alarms on a full link

The tests of streams all passed at the first run, but one failed on repeating. It puts 160 streams behind two links that
are nearly full, where a gateway often seems silent, and wants 90% certified.

| Variant | Runs | Least certified | Most sent to shards |
|---|---|---|---|
| The old engine | 16 | 98% | 106% |
| The machine, at first | 16 | 88% | 128% |
| With no extra tries, which was my first guess | 16 | 76% | 134% |
| With a false alarm noticed in 1 ms, not 50 | 16 | 81% | 133% |
| With spare links dropped after a false alarm | 12 | 84% | 130% |
| With new requests still sent on a silent link | 12 | 98% | 117% |
| With those three | 40 | 95% | 122% |
| **And any spare link dropped within 0.5 s, not 4 s** | 32 | 97% | 117% |

The last two rows notice a false alarm in 10 ms. The old engine had a safeguard that nothing named: a stream resent only
if the silence outlasted a new handshake, which is slow exactly when links are full. New requests that left a silent link,
and a spare link that was still open, both went round it. A few more are still sent twice than before.

## The phone's wait

The real SDK and gateway on a simulated clock: a 60 ms link, 400 new phones a second, 1 s rounds. One run each, with the
gateway the same on both sides, from before it paced its proofs. *Drain* is how long a round's proofs take to cross a
bottleneck. A phone with a kept key has looked its state up 2 s earlier, and those datagrams are counted.

| Loss | Certify, ms | Drain, ms | | p50 / p99 before | After | Datagrams a phone |
|---|---|---|---|---|---|---|
| 0 | 0 | 0 | | 625 / 1,115 | 625 / 1,115 | 6, 6 |
| 1% | 0 | 0 | | 633 / 1,120 | 635 / 1,123 | 6, 6 |
| 1% | 90 | 0 | | 720 / 1,213 | 720 / 1,210 | 6, 6 |
| 1% | 90 | 0 | Kept key | 658 / 1,148 | 658 / 1,148 | 9, 9 |
| 1% | 90 | 0 | 900 ms rounds | 673 / 1,115 | 673 / 1,115 | 6, 6 |
| 1% | 90 | 280 | | 864 / 1,277 | 868 / 1,255 | 7, 6 |
| 1% | 90 | 280 | Four shards | 862 / 1,399 | 865 / 1,411 | 7, 7 |
| 1% | 90 | 280 | Kept key: 84% full | 14,105 / 15,000 | 2,243 / 7,389 | 135, 19 |

So backing off costs nothing on a healthy link. On the full one every spend is now certified, but the wait is still far
too long. A count of datagrams in each second showed why. The link has 1.14 to spare for each phone. Once its queue passes
65 ms, every phone sends its second Hello, whose Key takes 1.0 of that. After one burst of proofs the queue never drained.

| With the gateway's pace, one run each | p99, ms | Datagrams a phone |
|---|---|---|
| As it was, starting at 25,000 proofs a second | 7,688 | 20 |
| `expect` 340 ms longer | 8,148 | 19 |
| Hellos back off by four, not two | 6,267 | 17 |
| Both | 4,229 | 14 |
| The pace starts at 500 a second | 1,156 | 9 |

I had guessed that repeats for late proofs were decisive, and the second row refutes it. The second Hello must stay at
125 ms for the p99 of a lossy link, so the cure is the gateway's: it must not make the first burst.

## A bad token after a Stale

A phone with a kept key met a restarted gateway, and its token had expired. It got *unknown* after 14 s and 82 requests.

| Option | |
|---|---|
| Believe the Stale | Anyone on the path can send one, and pass the Request on |
| Send a Hello first if the key is old | It gives up the kept key's round trip, and a restart can come at any time |
| Read the expiry in the token | It covers only device tokens, and an open network ignores them |
| **End at once as *unknown*, with the refusal** | Chosen. The caller learns what to mend, and nothing false is said |

## Faults found on the way

Reading the first traces showed that an overdue answer with no budget still used up a gateway's turn. With two gateways,
the next try would have gone back to the silent one. The TypeScript port found five more by reading:

- Notices kept a try alive past its limit, and so did parts.
- A gateway that held a request until its timeout was not left.
- A missed deadline did not move the client on, though an unproven expiry did.
- Ports that were closed during a restart left a client on HTTPS for five minutes.

A test now gives 20,000 requests random events, and checks from the actions alone that none is refused after a try that
went unanswered. It found nothing. On real processes, 32 faults of gateways and shards passed with 101,150 spends.

Two tests of phones had pinned the old times. A lost Request is repeated after 140 ms, not 120, so one allows 15 ms more.
A silent gateway is left 350 to 420 ms after `expect`, not 360, so the other allows 40 ms more.
The [review](reviews/the-request-machine.md) restored both, and the old times.
