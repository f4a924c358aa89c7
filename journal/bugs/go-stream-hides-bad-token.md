# A Go stream that had to reconnect never reported a bad token

**Found by** the SDKs' tester, a model.

**How it showed.** With a revoked token and a restarted gateway, each spend took 13 s and was *unknown* with no refusal.

**Cause.** Only the request that opened the stream looked at a 401. For all later ones it was "no gateway can be reached".

**Fix.** A 401 on connecting refuses the try as *unauthorized*, as in TypeScript. The first fix then failed its own test: the failed
link is remembered for 200 ms, and refused a spend that came with a new token. A link now
[belongs to its token](renewed-token-never-reaches-a-stream.md). It cost nothing.

**Test.** `TestAStreamThatMustReconnectReportsABadTokenAtOnce`.
