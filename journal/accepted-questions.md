# Questions about accepted spends, and their outcomes

## Any gateway answers them

**The problem.** In a surge, polls and retries of accepted spends were refused. A gateway knew only the spends that it had admitted itself, and clients that meet a busy gateway move to another.

**Decision.** Before it refuses a request for overload, a gateway asks a follower whether the state was lately accepted (`dispatch/inquiry.go`). Each replica gives a spend fifteen passes, in a table of 16 MiB (`cluster/passes`), so one spend buys at most sixty cheap answers from one gateway and three replicas. A leader uses the same table for a retry of a spend that is already certified.

Only the last option was built. The others were judged on paper.

| Option | Cost | Verdict |
|---|---|---|
| The client shows a receipt | No message | Needs a new field and new SDKs. A plain lookup has none |
| Shards send every gateway a fingerprint of each accepted spend | Refusals stay local | Each gateway pays for the whole network's rate, and a poll can overtake its fingerprint |
| Send a full lookup instead of refusing | Nothing new | A proof for each refusal is a way round admission |
| **Ask a follower** | 9 bytes and one cache miss for each refusal, which comes a batch and a hop later | Chosen |

**A wrong guess:** that the gateway was the only one to refuse. With inquiries in place, the simulation under load still left 39 to 60% of questions unanswered: the SDK was holding them back from a gateway that had said it was busy. It now sends any request about a spend that it has under way. With the clients sharing that knowledge, as one program's do, none was unanswered in six runs.

## The outcome by the deadline

With every disk of a shard taking 1 to 2 s to sync, twelve clients heard 27 rounds after their deadline. Their spends had been certified in time, but no replica proved it. The gateway ended a wait at the deadline only if the cut stopped short of the spend, and after its own 30 s the SDK tried again.

The gateway now says *unknown* at the deadline, with that round. The SDK asks one more gateway, as the first may be alone in being cut off, and ends within a second. A timer in the SDK would also cover a gateway that dies. We left it out, since in a pause of the committee every waiting phone would open HTTPS to ask for the newest round.

A later run showed a second case: a log so slow that it accepted a spend three rounds after its deadline. The gateway no longer passes such a notice on, and tries the spend again.

## Sending again

A try used to be lost after 2 s, or 8 s on a limited link, which is longer than a lookup lives. Now the shard's progress past the try, and its silence, must add up to 2 s. A shard that is only behind is sent nothing twice, and one that is silent gets one copy at a time: sending all again after a stall of its connection left a full link with a short queue serving 125 to 390 requests a second, against 320 to 440 with one copy.

Two versions failed first. Dating an answer by a request's first try, and taking the two times separately, each recovered a burst of lost lookups one every 2 s.

## Left

- A phone that is turned away at its Hello, or a connection at its handshake, has not yet said what it wants.
- A client holds back its poll for a spend that another client sent, like any lookup.
- A follower that does not answer within 0.5 s leaves the request refused.
- If an accepted spend's gateway dies while its shard is silent, the client waits for its own timeout.
