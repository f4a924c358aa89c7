# A request that a gateway still holds is certified after a refusal

This bug is open.

**Found by** [a second reader of the known issues](../reviews/the-known-issues.md#a-second-reader), a model.

**How it shows.** A wallet sends a spend to a gateway that is cut off, and loses power. It restarts during a pause, and is *refused* at another gateway.
The pause and the cut end within 10 s. The first gateway sends the request again, and the spend is certified.

**Cause.** `not_logged` is true when the leader looks. It says nothing of a request that is still on its way.

**Test.** `TestOpenAnHonestGatewayDoesNotPassOnASpendThatWasRefusedSince` fails.

**Tried: a gateway sends each spend only once,** and answers *unknown* if that try is lost or sent back. The test then passed. But eight of the gateway's tests failed,
as every change of leader, split and lost message then ended the spends under way. And with the wallet's first request a second late on its way to the
gateway, the test failed as before. It was undone.

**No rule for nodes can close it.** A first request that a link has delayed is the same bytes, at the same time, as the owner's retry after the refusal.
That retry must be taken. So giving the leader each request's age at the gateway, a change of protocol, would remove only the wait in the gateway.
A leader that remembered its refusals would turn the retry away too, and in a pause it can log nothing for its successor to read.

**What would.** A date from the wallet in each request, and leaders that know when their predecessors last refused. That changes the API and both SDKs, and rests on the wallet's clock.
Today a wallet can sign a last round, after which no request counts, or settle the state by sending the spend again.

**Closed** by [the wallet's record of its sends](../record-of-sends.md): `TestASpendThatAGatewayStillHoldsIsNotCalledRefused`.
