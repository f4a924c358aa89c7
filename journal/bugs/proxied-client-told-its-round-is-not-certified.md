# A client said that a round was not certified, though it had just verified it

**Found by** the clients' tester, a model.

**How it showed.** Behind a proxy, with one gateway a moment behind, both SDKs failed with "round N is not certified yet".

**Cause.** A read ended once every address had said so, and a proxy is one address.

**Fix.** If the client has verified that round or a later one, the answer only shows a gateway that is behind, and it asks again.

**Tests.** `TestARoundThatTheClientHasVerifiedIsNeverCalledNotCertified`, and its twin in `outcomes.test.ts`.

**Cost.** If every gateway lacks such a round, the read fails at its timeout and not at once.
