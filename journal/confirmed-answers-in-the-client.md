# Taking *unspent* and *expired* only when confirmed

## The problem

A client judged an absence proof by its date. So [a liar's *unspent* could be 30 s old](bugs/unspent-is-out-of-date.md), and [a slow clock heard *expired* of a certified spend](bugs/slow-clock-hears-expired-of-certified-spend.md). Certifiers now sign a lookup's nonce. This entry is about how the client uses that.

## An expiry

| Option | Verdict |
|---|---|
| A nonce with every spend | The gateway would carry 16 bytes and a leaf for 150,000 spends a second, of which almost none expire |
| A second request, after the machine has ended the first | The first would have to leave the spend unsettled in the client's memory, or forget it before the expiry was sure. The one makes later refusals *unknown*, and the other is wrong |
| **The request turns into a lookup** | Chosen. One new finding, and both SDKs follow the same traces |

The lookup gets 2 s and a round, so an outcome still comes soon after the deadline. It starts at the gateway that told of the expiry, which alone may hold a proof for a shard that is down.

A confirmation does not stop a liar from answering at once, truly, that the state is unspent, while the next round has the spend. The date checks had covered that. The rule of six rounds stays for it, on a stopwatch. A clock that is an hour off either way now hears *expired*, where it heard *unknown*.

A maximum age first stood in for an expiry's confirmation too. The test of a made-up deadline failed: a caller who had set an age to be stricter would have been less safe than before. Mirrors take no spends, so an expiry always needs one.

## Streams

A nonce must be unknown to the gateway when a lookup begins, and need not be drawn after it. So a connection keeps one until its writer takes the queue, and all lookups in that write share it. Each confirmation's five signatures are checked once for all of a client's streams. A lookup then costs two walks of its nonce's path, and a spend costs nothing.
