# Proxies kept clients at a gateway that could not serve them

**Found by** the clients' tester, a model, as four cases behind the shipped files.

| How it showed | Cause | Fix |
|---|---|---|
| With one gateway cut off, up to 70% of payments through nginx got no proof | nginx checks no health. The gateway refused at once, so it always had the fewest connections | While it fails `/health`, a gateway hangs up on a trusted proxy's spends and lookups |
| Behind either proxy, streams stayed at that gateway for good | Their clients have one URL, so "the next gateway" was the same stream | It ends them |
| With one gateway frozen, calls through nginx waited 13 s, for up to a minute | nginx reused its idle connections, and only a new one fails in time | It keeps them for 2 s |
| In an overload HAProxy marked serving gateways down | Each health check is a handshake, and a busy gateway refuses those | A trusted proxy's are always let in |

**Tests.** `TestACutOffGatewaySendsAProxyAway`, `TestABusyGatewayStillShakesHandsWithAProxy`. The frozen gateway has only the tester's
script, which passes now.

**Cost.** Every 2 s, one call through nginx finds the cut-off gateway and is sent again by its client, in doubt. A quiet nginx makes more
handshakes. If every gateway is cut off, a proxy's clients hear an error where they heard *no quorum*.

**What failed.** I first answered 502 and had nginx count that with `proxy_next_upstream`. It changed nothing: 124 of 400 still got no proof.
nginx counts a status as a failure only when it may try the request elsewhere, and it must never do that with a spend.
