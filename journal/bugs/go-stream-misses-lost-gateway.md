# A Go stream did not notice that its gateway was lost

**Found by** the clients' tester, a model.

**How it showed.** With one gateway, rounds paused for over 13 s, and then the gateway restarted. An accepted spend was certified, and
ended *unknown*.

**Cause.** Since [a try is kept](client-is-deaf-when-its-spend-expires.md), a request can have two on one connection. Only the first
was told of its loss.

**Fix.** Every try is told. TypeScript already did so.

**Test.** `TestAStreamSendsAgainWhenItLosesALinkThatHasTwoTriesOfASpend`.

**Cost.** None.
