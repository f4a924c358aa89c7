# The monitor was blind to a network that went back

**Found by** the clients' tester, a model.

**How it showed.** Every disk [went back to a snapshot](../going-back-unseen.md), and a state was certified twice. The monitor held the old rounds,
but printed nothing until the new history was as long as the old.

**Cause.** It only waited for the round after its last. A network that is certifying old rounds again sends nothing to that watch.

**Fix.** Every 5 s it asks each gateway for its newest round, and compares that with the rounds that it keeps. If it keeps none at that number,
it warns when an earlier round is dated after a later one, which one history cannot do. That is only a warning: the evidence file has no form for it.

**Test.** `TestANetworkThatWentBackIsCaughtBeforeItCatchesUp`, which failed without it.

The same tester read that the monitor never warned of a gateway that it could not reach. That was true, and my first comment here said the
opposite. The poll now warns once for each outage (`TestAGatewayThatIsNotBeingComparedIsReportedOnce`).

**Cost.** One `Status` call for each gateway every 5 s.

**Limit.** The monitor stores nothing, so one that starts after the network has gone back knows no other history. The manual says so.
