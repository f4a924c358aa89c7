# What a gateway does when an answer does not come

A gateway stores nothing, yet it must turn lost messages, elections and dead shards into one of six honest outcomes.

**Decision.** A goroutine called a dispatcher owns each pending request. One function, `attend`, looks at a request and
does whatever it needs now. It runs when the request arrives, when its time is due, and when a leader or a range has
moved. A window on each path to a replica keeps retries from feeding an overload.

## The rules, and why

- **A tag names a try, not a request.** A binding or an acceptance is true whichever try it answers. A refusal counts
  only for the present try, and is passed on only if the shard said of every earlier one that it logged nothing.
- **Once a round has decided an accepted spend, [ask with a lookup](asking-again.md).** Sending the spend again after its deadline would
  have it admitted afresh, and break the promise of ten rounds. A lookup also works on a follower, so an expiry is
  proved while the shard has no majority. It is unproven only when no replica answers.
- **Spends go to the leader even when it reports no quorum or full,** because a certified one must still get its proof.
- **A leader that was only slow to report is sent nothing twice.** Only a new leader, term or connection resends.

## The collapse at 600,000 a second

The first version (6c529e1) had one dispatcher, and no limit between it and the leader but the transport's queues. The
argument was that the leader refuses cheaply, so the gateway need not. That forgot the way back, where an answer is six
times the size of its request.

Each run offered 600,000 spends a second for 5 s over 4,000 streams, to one gateway and one shard of 2 million leaves.
Everything shared one 32-core machine, which was also busy with other work.

| | No window | Windows, four dispatchers (cab2cb6), two runs |
|---|---|---|
| Messages of answers that the leader dropped | 15,165 | 0, 0 |
| Requests that the gateway sent again | 5,334,426 | 51,599; 38,042 |
| Refusals that the leader wrote | 21,524,493 | 3,109,314; 963,932 |
| Spends that the gateway gave up as unknown | 329,200 | 0, 0 |
| Certified, as `bench` counted | 942,565 | 1,446,405; 1,874,944 |
| Unknown, as `bench` counted | 850,042 | 217,325; 0 |

The leader's queue to the gateway overflowed. Each lost answer made the gateway ask again, and a spend that might have
been logged could no longer be refused, so it was retried until it timed out. Refused lookups for lost proofs came back
four times a second. Three changes went in together, and were not measured apart:

- **A window,** counted from the latest request to be answered, not by how many are unanswered. A rival rightly waits a
  round for its answer, and must not hold a place. What does not fit waits in order at the gateway, where it can still
  be refused with certainty.
- **Up to four dispatchers.** At 150,000 a second, one already took 0.4 of a core, much of it in the 400 ms in which a
  round's proofs come.
- A refused lookup for a lost proof waits 2 s.

The 217,325 unknowns of one run were not the gateway's, which gave none. Its counts show about 165,000 spends that it
never answered or never got. `bench` counts those it has no room to send as unknown, but that count was not kept.

In the last run the median wait was still 5.8 s: the leader admitted more than the machine could certify, and the
gateway let its queue stand at 1.5 s. It needs that long to ride out a frozen leader, but not in a steady overload, so
after the first refusal the limit now drops to 100 ms. That change has a unit test, and no measurement yet.

## What the tests found

They run the real client and gateway over connections in memory, on `testing/synctest`'s clock, so a minute of timeouts
takes milliseconds and a test can assert that something did not happen.

- A stream that left a gateway for giving only *no quorum* did so with a retry in flight, which turned a certain
  refusal into *unknown*. It now stops sending, and leaves half a second later.
- A single call moved to the next gateway after 6 s. Only the first gateway knew the spend's deadline, so with the shard
  down the caller got *unknown* and not *expired*. A spend now stays until its deadline can have passed, and HTTP/2 pings
  find a dead gateway.
- `Shutdown` returned while streams were still ending.
