# After a short pause, a gateway forgets a dead shard's accepted spends

**Found by** a tester (a model), on real processes.

**How it showed.** Spends are accepted, their shard is killed, and three certifiers stall for 3 s. The calls end *unknown*. The same gateway then says *unspent* without pending, and refuses the retries, though the seats could carry their proofs.

**Cause.** `attendAccepted` in `internal/gateway/dispatch` ends a spend once the gateway is out of touch and no replica answers. `finish` keeps a claim only for a certified spend, so a poll or a retry finds nothing.

**Fix.** `finish` keeps a claim for every accepted spend that ends with no proof. Past the deadline, a retry goes by that claim while the shard has no leader and the seats may still carry the proof.

A client that has had its proof of expiry is left out: it sends the spend again to have it logged, and a second *expired* would end that request as *unknown*. So is a mere election, for the same reason.

**Test.** `TestAGatewayRemembersAnAcceptedSpendThatItEndedWithNoProof` failed before, as did the tester's script.

**Cost.** None. Claims are in memory and bounded, as before. One that is lost now costs a refusal, and [no wrong answer](rivals-gateway-says-not-pending.md).
