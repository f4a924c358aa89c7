# A gateway whose link is full of packets serves nobody

**Found by** the author of [the link's controller](../full-link.md), a model. **It now recovers once the crowd has gone. Serving during the crowd is still open.**

**How it shows.** In the simulated town, with a link of 2,000 packets a second and three times its capacity offered, none of 13,648 requests was served. It is worse than we had thought: twenty seconds after the load fell to half of capacity, still none was. The model's TCP never gives up a connection, so a real link may recover sooner. It was not run on real processes.

**Cause.** Phones that lose their Hellos repeat them and turn to HTTPS. That traffic alone keeps the inward side full. So few requests get through that the gateway never finds the link full, and it refused one.

**What was tried.** Before building a better sign, we gave the gateway a perfect one: a patch that refused Hellos and handshakes by the clock. One run each.

| Refused | From | Served in the crowd's last 10 s | Afterwards |
|---|---|---|---|
| 90% | The crowd's first instant | 0 | None |
| All | The crowd's first instant | 2,745, all on open streams | All |
| All | 6 s later | 0 | None |

So a gateway would have to refuse nearly everyone before it had any sign, and once the link has collapsed, nothing that it can say gets through often enough. We gave up there. What is left to try is in the clients: a phone that hears nothing would have to back off, and not add a handshake. That would slow every phone whose network blocks UDP, and released SDKs would not do it.

**Later.** Phones that back off and make no handshake [did not cure it either](../client-load.md#a-link-that-is-full-of-packets).

## Recovery

A count of packets showed three quarters of the jam to be TCP. Twenty seconds after the crowd, 230 requests a second still made 6,500 packets. The gateway refused nobody: it wanted 300 repeats in a round, and heard about ten phones.

**Fix.** `admission/jam.go` finds the link jammed when a queue that enough senders have shown stands for two rounds, and under a quarter of the greeted Hellos lead to a Request. It then refuses all newcomers but 40 Hellos a second and the usual trickle. It keeps that verdict, and the usual trip, until those phones show otherwise or none comes.

**Tests.** In `TestALinkThatWasFullOfPacketsServesAllOnceTheCrowdHasGone`, none was served after the crowd. Refusals now end about 20 s after it, and the test judges from 30 s. `TestAJamLastsOnlyWhileLateRequestsAreLost` has each way out. Nothing was run on real processes.

**Wrong guesses.** Refusing every newcomer within a second did not keep the link serving. Holding the verdict for 8 s without a trip was too short, and the rule for far phones forgot the usual trip in mid-jam. Beginning at three quarters refused requests on a link with room, as a long queue draws extra Hellos. So did beginning after one round, in 4 runs of 10 with a slow committee. Asking for 300 trips in one round missed the jam in 4 runs of 24, so senders are counted for as long as the queue stands. The first false alarm showed only once `TestALinkWithRoomRefusesNobody` played each case on four seeds. It now includes the three runs of `TestABurstOnALinkWithRoomRefusesNobody`.

**Cost.** One more rule, and a lock for each batch of datagrams. A link that would have cleared by itself can take longer: on real processes, a tester (a model) saw refusals go on for 22 s after 6 s of a narrow link, against 9 s before.

## What remains

Nobody is served during the crowd, or while its requests run out: `TestOpenALinkThatIsFullOfPacketsKeepsServing` is expected to fail. A link that never lets 75 phones through is not found jammed, as fewer senders could be pretending.

The rule for a jam sometimes missed one. [Its successor](../a-smaller-rule-for-a-full-link.md) clears the link in 8 or 9 s.
