# A gateway that heard nobody denied a certified round

**Found by** the gateway's tester, a model.

**How it showed.** A gateway restarted while the other nodes were paused. It answered 404, "round 2 is not certified yet; the newest
is 0", and gave the genesis as the newest round.

**Cause.** It took the newest round that it knew for the newest there was.

**Fix.** Both answers need the gateway to be [in touch](cut-off-gateway-says-unspent-of-certified-state.md). Otherwise it gives 503.
`Status` still answers, and says that rounds are paused.

**Test.** `TestAGatewayThatHasHeardNobodyDeniesNoRound`.

**Cost.** `Latest`, and so `refresh`, fail at such a gateway.
