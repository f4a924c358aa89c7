# A gateway whose link is full of packets serves nobody

**Found by** the author of [the link's controller](../full-link.md), a model. **It is still open.**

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

**Test.** `TestOpenALinkThatIsFullOfPacketsKeepsServing`, which is expected to fail.
