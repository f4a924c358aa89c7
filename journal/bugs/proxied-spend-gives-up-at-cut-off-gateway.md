# Behind a proxy, a spend gave up at a gateway that was cut off

**Found by** the clients' tester, a model.

**How it showed.** A gateway accepted a spend, and was then cut off from its shard. The spend was certified, and Go's single call ended
*unknown* at its deadline, with most of its timeout left.

**Cause.** Told that its proof is overdue, a client gives its other gateways 1 s. Behind a proxy it knows of no other.

**Fix.** An only address is asked once more, in both SDKs. By then the proxy's health check has left that gateway.

**Test.** `TestAnOverdueSpendIsAskedForOnceMoreAtTheOnlyAddress`, and a new trace.

**Cost.** With one gateway and a shard that is down, *unknown* comes up to 1 s later, as it does with several.
