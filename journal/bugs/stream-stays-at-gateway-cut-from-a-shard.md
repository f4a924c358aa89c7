# A stream stayed at a gateway that was cut off from one shard

**Found by** the tester that checked a record of requests (a model).

**How it showed.** That shard's spends were refused after 14 s, though two other gateways could serve them. Both SDKs.

**Cause.** A stream stayed while any request had had a proof within 3 s, and the other shard's proofs kept that true.

**Fix.** After *no quorum* only the request's own age counts. It goes to another gateway after 3 s, and the stream follows once it is served there.

**Test.** The trace "a stream leaves a gateway with no quorum, though it gives other proofs", which both SDKs follow.

**Cost.** While a shard is down for everyone, streams open connections to the other gateways too.
